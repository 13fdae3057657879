//! What geofences need: whether a polygon has a point, and distances on the earth.
//!
//! No type holds a point or a polygon. A point is two doubles here, and a polygon is its text, such as `((0,0),(4,0),(4,3))`.

use arrow::array::ArrayRef;
use seamline_core::Result;
use serde::{Deserialize, Serialize};

use crate::error::INVALID_TEXT;
use crate::value::Type;
use crate::value::rows::Rows;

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
                    Ok(has(&last.as_ref().expect("a polygon").1, [x, y]))
                })
            }
            Self::EarthMetres => rows.map4(|a, b, c, d| Ok(metres([a, b], [c, d]))),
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
fn has(corners: &[Point], [x, y]: Point) -> bool {
    let relative = corners.iter().map(|corner| [corner[0] - x, corner[1] - y]);
    let edges = relative.clone().zip(relative.cycle().skip(1));
    edges.map(|(from, to)| half_crossings(from, to)).sum::<Option<i32>>() != Some(0)
}

/// How an edge crosses the positive x axis: 2 if upwards, -2 if downwards, and half that if it ends there. None if it has the origin.
fn half_crossings(from: Point, to: Point) -> Option<i32> {
    let side = |value: f64| i32::from(value > TOLERANCE) - i32::from(value < -TOLERANCE);
    let ([from_x, from_y], [to_x, to_y]) = (from.map(side), to.map(side));
    match (from_y, to_y) {
        (_, 0) if to_x == 0 => None,
        (0, 0) => (from_x == to_x).then_some(0),
        (_, 0) => Some(if to_x > 0 { -from_y } else { 0 }),
        (0, _) => Some(if from_x < 0 { 0 } else { to_y }),
        _ if from_y == to_y || to_x < 0 && from_x <= 0 => Some(0),
        _ if to_x >= 0 && from_x > 0 => Some(2 * to_y),
        _ => match side((to[0] - from[0]) * to[1] - (to[1] - from[1]) * to[0]) {
            0 => None,
            turn => Some(if turn == to_y { 0 } else { 2 * to_y }),
        },
    }
}

/// The arc over the chord between two places.
fn metres(from: Point, to: Point) -> f64 {
    let [from, to] = [from, to].map(|place| {
        let [latitude, longitude] = place.map(f64::to_radians);
        let from_axis = EARTH_METRES * latitude.cos();
        [from_axis * longitude.cos(), from_axis * longitude.sin(), EARTH_METRES * latitude.sin()]
    });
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
