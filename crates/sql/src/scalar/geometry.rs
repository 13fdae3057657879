//! What geofences need: whether a polygon has a point, and distances on the earth.
//!
//! No type holds a point or a polygon. A point is two doubles here, and a polygon is its text, such as `((0,0),(4,0),(4,3))`.

use arrow::array::ArrayRef;
use seamline_core::{Result, SqlState};
use serde::{Deserialize, Serialize};

use super::arithmetic::check_float;
use crate::error::INVALID_TEXT;
use crate::value::Type;
use crate::value::rows::Rows;

const CHECK_VIOLATION: SqlState = SqlState::new("23514");

/// Coordinates that differ by no more than this are equal, as in PostgreSQL.
const TOLERANCE: f64 = 1e-6;
/// The radii of the extension `earthdistance`: in metres for `earth_distance`, and in statute miles for `<@>`.
const EARTH_METRES: f64 = 6_378_168.0;
const EARTH_MILES: f64 = 3_958.747_716;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Geometry {
    /// Whether the point of its first two arguments lies in the polygon of its third, or on its edge.
    InPolygon,
    /// The great circle's metres between two places, each a latitude and a longitude in degrees.
    EarthMetres,
    /// The same in miles, by another formula.
    EarthMiles,
}

type Point = [f64; 2];

impl Geometry {
    pub(super) fn apply(self, rows: Rows) -> Result<ArrayRef> {
        match self {
            Self::InPolygon => {
                let mut last: Option<(&str, Vec<Point>)> = None;
                rows.map3(|x: f64, y: f64, text: &str| {
                    if last.as_ref().is_none_or(|last| last.0 != text) {
                        last = Some((text, corners(text)?));
                    }
                    has(&last.as_ref().expect("a polygon").1, [x, y])
                })
            }
            Self::EarthMetres => rows.map4(|a, b, c, d| Ok(metres(on_earth([a, b])?, on_earth([c, d])?))),
            Self::EarthMiles => rows.map4(|a, b, c, d| Ok(miles([a, b], [c, d]))),
        }
    }
}

/// Reads `((x,y),...)`. The outer parentheses may be left out, and so may those of the points.
fn corners(text: &str) -> Result<Vec<Point>> {
    let invalid = || INVALID_TEXT.error(format!("invalid input syntax for type polygon: \"{text}\""));
    let mut rest = text.trim_ascii();
    if let Some(inner) = rest.strip_prefix('(').filter(|it| it.trim_ascii_start().starts_with('(') || !it.contains('('))
    {
        rest = inner.strip_suffix(')').ok_or_else(invalid)?;
    }
    let (mut parts, mut corners) = (rest.split(',').map(str::trim_ascii), Vec::new());
    while let Some(x) = parts.next() {
        let y = parts.next().ok_or_else(invalid)?;
        let point = match x.strip_prefix('(') {
            Some(x) => [x, y.strip_suffix(')').ok_or_else(invalid)?],
            None => [x, y],
        };
        let [x, y] = point.map(|it| Type::Double.parse_float::<f64>(it));
        corners.push([x?, y?]);
    }
    Ok(corners)
}

/// By the winding number: how often the polygon's edges, all told, go around the point.
fn has(corners: &[Point], [x, y]: Point) -> Result<bool> {
    let relative = |corner: &Point| Result::<Point>::Ok([difference(corner[0], x)?, difference(corner[1], y)?]);
    let (first, mut winding) = (relative(&corners[0])?, 0);
    let mut from = first;
    for to in corners[1..].iter().map(relative).chain([Ok(first)]) {
        let to = to?;
        let Some(crossings) = half_crossings(from, to)? else { return Ok(true) };
        (from, winding) = (to, winding + crossings);
    }
    Ok(winding != 0)
}

fn difference(a: f64, b: f64) -> Result<f64> {
    check_float(a - b, a.is_infinite() || b.is_infinite(), true)
}

fn product(a: f64, b: f64) -> Result<f64> {
    check_float(a * b, a.is_infinite() || b.is_infinite(), a == 0.0 || b == 0.0)
}

/// How an edge crosses the positive x axis: 2 if upwards, -2 if downwards, and half that if it ends there. None if it has the origin.
///
/// NaN passes none of these comparisons, so each asks just what PostgreSQL asks, and not its opposite.
fn half_crossings([from_x, from_y]: Point, [to_x, to_y]: Point) -> Result<Option<i32>> {
    let (is_zero, is_above, is_below) =
        (|it: f64| it.abs() <= TOLERANCE, |it: f64| it > TOLERANCE, |it: f64| it + TOLERANCE < 0.0);
    let (is_at_least_zero, is_at_most_zero) = (|it: f64| it + TOLERANCE >= 0.0, |it: f64| it <= TOLERANCE);
    let upwards = if is_above(to_y) { 1 } else { -1 };
    let is_on_its_side = |it: f64| if upwards > 0 { is_above(it) } else { is_below(it) };
    Ok(match (is_zero(from_y), is_zero(to_y)) {
        (_, true) if is_zero(to_x) => None,
        (true, true) => (if is_above(to_x) { is_above(from_x) } else { is_below(from_x) }).then_some(0),
        (false, true) if !is_above(to_x) => Some(0),
        (false, true) => Some(if is_below(from_y) { 1 } else { -1 }),
        (true, false) => Some(if is_below(from_x) { 0 } else { upwards }),
        _ if is_on_its_side(from_y) => Some(0),
        _ if is_at_least_zero(to_x) && is_above(from_x) => Some(2 * upwards),
        _ if is_below(to_x) && is_at_most_zero(from_x) => Some(0),
        _ => {
            let across = [product(difference(to_x, from_x)?, to_y)?, product(difference(to_y, from_y)?, to_x)?];
            let turn = difference(across[0], across[1])?;
            (!is_zero(turn)).then_some(if is_on_its_side(turn) { 0 } else { 2 * upwards })
        }
    })
}

/// `ll_to_earth`: the point in space of a latitude and a longitude.
fn on_earth(place: Point) -> Result<[f64; 3]> {
    let radians = |degrees: f64| match degrees.is_infinite() {
        true => Err(SqlState::OUT_OF_RANGE.error("input is out of range")),
        false => check_float(degrees.to_radians(), true, degrees == 0.0),
    };
    let (latitude, longitude) = (radians(place[0])?, radians(place[1])?);
    if latitude.is_nan() || longitude.is_nan() {
        return Err(CHECK_VIOLATION.error("value for domain earth violates check constraint \"on_surface\""));
    }
    let from_axis = EARTH_METRES * latitude.cos();
    Ok([from_axis * longitude.cos(), from_axis * longitude.sin(), EARTH_METRES * latitude.sin()])
}

/// The arc over the chord between two such points.
fn metres(from: [f64; 3], to: [f64; 3]) -> f64 {
    let chord = from.iter().zip(to).map(|(a, b)| (a - b) * (a - b)).sum::<f64>().sqrt();
    2.0 * EARTH_METRES * (chord / (2.0 * EARTH_METRES)).clamp(0.0, 1.0).asin()
}

/// By the haversine formula.
fn miles(from: Point, to: Point) -> f64 {
    use std::f64::consts::{PI, TAU};
    let [from, to] = [from, to].map(|place| place.map(|degrees| degrees / 360.0 * TAU));
    let [north, east] = [0, 1].map(|axis| (from[axis] - to[axis]).abs());
    let [north, east] = [north, if east > PI { TAU - east } else { east }].map(|angle| (angle / 2.0).sin());
    2.0 * EARTH_MILES * (north * north + from[0].cos() * to[0].cos() * east * east).sqrt().clamp(0.0, 1.0).asin()
}
