//! Time zones, by the IANA's rules as they were when this program was built.

use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, Offset, TimeZone, Utc};
use chrono_tz::{TZ_VARIANTS, Tz};
use seamline_core::{Result, SqlState};

use super::time::{Cursor, DAY, HOUR, MINUTE, SECOND};
use crate::error::unsupported;

/// The rules are tabulated no further.
const LAST_YEAR: i32 = 2099;
/// In hours. An abbreviation knows no summer time, even where a zone has the same name.
const ABBREVIATIONS: [(&str, i64); 16] = [
    ("utc", 0),
    ("gmt", 0),
    ("z", 0),
    ("bst", 1),
    ("cet", 1),
    ("cest", 2),
    ("eet", 2),
    ("jst", 9),
    ("est", -5),
    ("edt", -4),
    ("cst", -6),
    ("cdt", -5),
    ("mst", -7),
    ("mdt", -6),
    ("pst", -8),
    ("pdt", -7),
];
/// The other abbreviations that PostgreSQL knows. Many are ambiguous or have changed their meaning, so they are refused.
const OTHER_ABBREVIATIONS: &str = "\
    acdt acsst acst act acwst adt aedt aesst aest aft akdt akst almst almt amst amt anast anat arst art ast awsst \
    awst azost azot azst azt bdst bdt bnt bort bot bra brst brt btt cadt cast cct cetdst chadt chast chut ckt clst \
    clt cot cxt davt ddut easst east eat eest eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt gamt gest get gft \
    gilt gyt hkt hst ict idt iot irkst irkt irt ist jayt kdt kgst kgt kost krast krat kst lhdt lhst ligt lint lkt \
    magst magt mart mawt mest mesz met metdst mez mht mmt mpt msd msk must mut mvt myt ndt nft novst novt npt nst \
    nut nzdt nzst nzt omsst omst pet petst pett pgt pht pkst pkt pmdt pmst pont pwt pyst pyt ret sadt sast sct sgt \
    taht tft tjt tkt tmt tot trut tvt uct ulast ulat ut uyst uyt uzst uzt vet vlast vlat volt vut wadt wakt wast wat \
    wdt wet wetdst wft wgst wgt xjt yakst yakt yapt yekst yekt zulu";

/// A time zone.
#[derive(Clone, Copy, PartialEq)]
pub enum Zone {
    /// Microseconds ahead of UTC.
    Fixed(i64),
    /// By the IANA's rules.
    Named(Tz),
}

impl Default for Zone {
    fn default() -> Self {
        Self::UTC
    }
}

impl Zone {
    /// The zone of all that is stored, and of most sessions.
    pub const UTC: Self = Self::Fixed(0);

    /// The zone with this abbreviation or IANA name, if there is one.
    pub(crate) fn of_word(name: &str) -> Result<Option<Self>> {
        let is_named = |own: &str| own.eq_ignore_ascii_case(name);
        if let Some((_, hours)) = ABBREVIATIONS.iter().find(|it| is_named(it.0)) {
            Ok(Some(Self::Fixed(hours * HOUR)))
        } else if OTHER_ABBREVIATIONS.split(' ').any(is_named) {
            Err(unsupported(format!("the time zone \"{name}\" (name one as Area/City)")))
        } else {
            Ok(Self::of_iana_name(name))
        }
    }

    fn of_iana_name(name: &str) -> Option<Self> {
        let in_any_case = || TZ_VARIANTS.iter().find(|zone| zone.name().eq_ignore_ascii_case(name)).copied();
        name.parse().ok().or_else(in_any_case).map(Self::Named)
    }

    /// As [`Self::of_word`], but an IANA name may follow a colon, as in the variable `TZ`.
    pub(crate) fn named(name: &str) -> Result<Self> {
        if let Some(zone) = name.strip_prefix(':').and_then(Self::of_iana_name) {
            return Ok(zone);
        }
        Self::of_word(name)?.ok_or_else(|| match name.contains(|c: char| c.is_ascii_digit()) {
            true => unsupported(format!("the POSIX time zone \"{name}\" (name one as Area/City)")),
            false => SqlState::INVALID_ARGUMENT.error(format!("time zone \"{name}\" not recognized")),
        })
    }

    /// The zone of a session: an IANA name, or `GMT` and the hours and minutes that it is behind UTC, as Java's own zones are sent.
    pub fn of_session(name: &str) -> Result<Self> {
        let fixed = || {
            let mut rest = Cursor(name.strip_prefix("GMT")?);
            let (sign, hours, minutes) = (rest.sign(), rest.number()?, rest.eat(":").then(|| rest.number())??);
            (rest.0.is_empty() && hours < 24 && minutes < 60).then(|| -sign * (hours * HOUR + minutes * MINUTE))
        };
        let zone =
            if name == "UTC" { Some(Self::UTC) } else { fixed().map(Self::Fixed).or_else(|| Self::of_iana_name(name)) };
        zone.ok_or_else(|| SqlState::INVALID_ARGUMENT.error(format!("time zone \"{name}\" not recognized")))
    }

    /// The name by which a session shows the zone that it is set to.
    pub fn canonical_name(name: &str) -> Result<String> {
        match Self::of_session(name) {
            Ok(Self::Named(zone)) => Ok(zone.name().into()),
            Ok(Self::Fixed(_)) => Ok(name.into()),
            Err(_) if name.contains(|c: char| c.is_ascii_digit()) => {
                Err(unsupported(format!("the offset \"{name}\" as a session's time zone (name one as Area/City)")))
            }
            Err(error) => Err(error),
        }
    }

    /// How many microseconds its clocks are ahead of UTC at this instant.
    pub(crate) fn offset(self, at: i128) -> i128 {
        let zone = match self {
            Self::Fixed(offset) => return offset.into(),
            Self::Named(zone) => zone,
        };
        i128::from(zone.offset_from_utc_datetime(&tabulated(at)).fix().local_minus_utc()) * SECOND as i128
    }

    /// What it is called at this instant, such as `CEST` or `+03`.
    pub(crate) fn abbreviation(self, at: i64) -> String {
        match self {
            Self::UTC => "UTC".into(),
            Self::Fixed(_) => "GMT".into(),
            Self::Named(zone) => zone.offset_from_utc_datetime(&tabulated(at.into())).to_string(),
        }
    }

    /// When its clocks show this. A time that they skip is read by the offset before, and one that they repeat by the
    /// offset after.
    pub(crate) fn instant(self, local: i128) -> i128 {
        let (before, after) = (self.offset(local - DAY as i128), self.offset(local + DAY as i128));
        local - if self.offset(local - after) == after { after } else { before }
    }
}

/// The time by which the rules for an instant are looked up.
fn tabulated(at: i128) -> NaiveDateTime {
    let known = [DateTime::<Utc>::MIN_UTC, DateTime::<Utc>::MAX_UTC].map(|end| i128::from(end.timestamp_micros()));
    in_tabulated_year(
        DateTime::from_timestamp_micros(at.clamp(known[0], known[1]) as i64).expect("in range").naive_utc(),
    )
}

/// A time with the same offset in every zone. The last rules go on for ever, by months and weekdays, so that is the same time in
/// a year whose month starts on the same weekday.
fn in_tabulated_year(at: NaiveDateTime) -> NaiveDateTime {
    if at.year() <= LAST_YEAR {
        return at;
    }
    let first_day = |year| NaiveDate::from_ymd_opt(year, at.month(), 1).expect("a first day");
    let own = first_day(at.year());
    let like =
        (0..=LAST_YEAR).rev().map(first_day).find(|like| like.weekday() == own.weekday()).expect("within 12 years");
    at - (own - like)
}
