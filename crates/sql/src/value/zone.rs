//! Time zones, by the IANA's rules as they were when this program was built.

use chrono::{DateTime, Datelike, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};
use seamline_core::{Result, SqlState};

use super::time::{DAY, HOUR, SECOND};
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

#[derive(Clone, Copy)]
pub enum Zone {
    /// Microseconds ahead of UTC.
    Fixed(i64),
    Named(Tz),
}

impl Default for Zone {
    fn default() -> Self {
        Self::Fixed(0)
    }
}

impl Zone {
    /// The zone with this abbreviation or IANA name, if there is one.
    pub fn of_word(name: &str) -> Result<Option<Self>> {
        let is_named = |own: &str| own.eq_ignore_ascii_case(name);
        if let Some((_, hours)) = ABBREVIATIONS.iter().find(|it| is_named(it.0)) {
            Ok(Some(Self::Fixed(hours * HOUR)))
        } else if OTHER_ABBREVIATIONS.split(' ').any(is_named) {
            Err(unsupported(format!("the time zone \"{name}\" (name one as Area/City)")))
        } else {
            Ok(TZ_VARIANTS.iter().find(|zone| is_named(zone.name())).map(|&zone| Self::Named(zone)))
        }
    }

    pub fn named(name: &str) -> Result<Self> {
        Self::of_word(name)?.ok_or_else(|| match name.contains(|c: char| c.is_ascii_digit()) {
            true => unsupported(format!("the POSIX time zone \"{name}\" (name one as Area/City)")),
            false => SqlState::INVALID_ARGUMENT.error(format!("time zone \"{name}\" not recognized")),
        })
    }

    /// How many microseconds its clocks are ahead of UTC at this instant.
    pub fn offset(self, at: i128) -> Result<i128> {
        let at = at.try_into().ok().and_then(DateTime::from_timestamp_micros);
        match (self, at.filter(|at| at.year() <= LAST_YEAR)) {
            (Self::Fixed(offset), _) => Ok(offset.into()),
            (Self::Named(zone), Some(at)) => {
                Ok(i128::from(zone.offset_from_utc_datetime(&at.naive_utc()).fix().local_minus_utc()) * SECOND as i128)
            }
            _ => Err(unsupported(format!("a named time zone after the year {LAST_YEAR}"))),
        }
    }

    /// When its clocks show this. A time that they skip is read by the offset before, and one that they repeat by the
    /// offset after.
    pub fn instant(self, local: i128) -> Result<i128> {
        let (before, after) = (self.offset(local - DAY as i128)?, self.offset(local + DAY as i128)?);
        Ok(local - if self.offset(local - after)? == after { after } else { before })
    }
}
