//! What a failed request means. This is the one place that reads the store's statuses and error codes.
//!
//! The code decides where there is one, as S3 gives `400 Bad Request` for an expired token too, and reports each key of a bulk
//! delete inside a `200 OK`.

use std::error::Error as StdError;

use object_store::RetryError;

/// The codes by which S3, its key service and its imitators ask for a lower rate.
const THROTTLING_CODES: [&str; 7] = [
    "SlowDown",
    "ServiceUnavailable",
    "TooManyRequests",
    "RequestLimitExceeded",
    "Throttling",
    "ThrottlingException",
    "KMS.ThrottlingException",
];
/// The codes that come with a status of 4xx, but are about the moment or the credentials, and not about the key.
const TRANSIENT_CODES: [&str; 8] = [
    "RequestTimeout",
    "IncompleteBody",
    "OperationAborted",
    "ExpiredToken",
    "InvalidToken",
    "TokenRefreshRequired",
    "RequestTimeTooSkewed",
    "KMS.KMSInternalException",
];

/// The kinds of failure, by the caller's next move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// There is no such key.
    Missing,
    /// The store asks for a lower rate.
    Throttled,
    /// The store has failed inside. That nearly always passes, but a gateway says the same of a bad sector.
    Internal,
    /// There was no answer, or one that says nothing about this key.
    Outage,
    /// The store won't do this, and would say so again.
    Refused,
}

impl Failure {
    pub fn of(error: &object_store::Error) -> Self {
        let causes = std::iter::successors(Some(error as &dyn StdError), |error| (*error).source());
        match (error, causes.filter_map(|cause| cause.downcast_ref::<RetryError>()).next()) {
            (object_store::Error::NotFound { .. }, _) => Self::Missing,
            (object_store::Error::Generic { store: "LocalFileSystem", .. }, _) => Self::Refused,
            (_, Some(answer)) => {
                let code = answer.body().and_then(|body| between(body, "<Code>", "</Code>"));
                answer.status().map_or(Self::Outage, |status| Self::of_answer(status.as_u16(), code))
            }
            _ => code_of_one_key(error).map_or(Self::Outage, |code| Self::of_answer(200, Some(&code))),
        }
    }

    /// The meaning of an HTTP `status`, with the error `code` in its body if that has been read.
    pub fn of_answer(status: u16, code: Option<&str>) -> Self {
        match (status, code.unwrap_or_default()) {
            (429 | 503, _) => Self::Throttled,
            (_, code) if THROTTLING_CODES.contains(&code) => Self::Throttled,
            (_, code) if TRANSIENT_CODES.contains(&code) => Self::Outage,
            (_, "NoSuchKey") => Self::Missing,
            (500, _) | (_, "InternalError") => Self::Internal,
            (408, _) => Self::Outage,
            (200 | 400..=499 | 501, _) => Self::Refused,
            _ => Self::Outage,
        }
    }
}

/// Whether a bulk delete has failed in a way that suggests that the store lacks `DeleteObjects`. Each such store says so in
/// its own way. That includes a 404, which S3 doesn't give for keys that are missing.
pub(super) fn is_bulk_delete_refused(error: &object_store::Error) -> bool {
    let is_refused = matches!(Failure::of(error), Failure::Refused | Failure::Missing);
    is_refused && code_of_one_key(error).is_none() || error.to_string().contains("invalid DeleteObjects response")
}

/// The code of one key's failure in a bulk delete. The client's type for that is private, so its text is read.
fn code_of_one_key(error: &object_store::Error) -> Option<String> {
    let text = error.to_string();
    between(text.split_once("DeleteObjects request failed for key")?.1, "(code: ", ")").map(String::from)
}

fn between<'a>(text: &'a str, before: &str, after: &str) -> Option<&'a str> {
    Some(text.split_once(before)?.1.split_once(after)?.0.trim())
}
