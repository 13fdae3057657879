//! Keeps Seamline apart from upstream's physical replication: it neither follows a standby nor counts as one.
//!
//! > No commit upstream waits for Seamline, or succeeds because Seamline has confirmed it.
//!
//! PostgreSQL takes any stream that `synchronous_standby_names` matches for a synchronous standby, though a logical one can't be
//! failed over to. Each check of the catalog reads that setting, and only what has passed a check is confirmed. So nothing that was
//! logged after the setting came to match is. Until that check the stream displaces no real standby either, as it
//! [withdraws](super::connection::Writer::confirm) each position that it reports.

use seamline_core::Result;

use super::connection::Connection;
use super::slot::READER;
use super::wire::violation;
use crate::job::DOWN;

/// Fails if the server is a standby, or would take Seamline for its synchronous one.
pub async fn check(connection: &mut Connection) -> Result<()> {
    verdict(connection).await?
}

/// The same, where the outer error says that the server could not be asked.
pub async fn verdict(connection: &mut Connection) -> Result<Result<()>> {
    let row = connection.query("SELECT pg_is_in_recovery(), current_setting('synchronous_standby_names')").await?;
    Ok(match &row.concat()[..] {
        [is_standby, _] if is_standby == "t" => Err(DOWN.error(
            "the server is a standby, on which no table can be published: have the url lead to its primary, or promote it",
        )),
        [_, names] => check_synchronous_names(names),
        _ => Err(violation()),
    })
}

/// Fails if this value of `synchronous_standby_names` matches Seamline's stream.
pub fn check_synchronous_names(names: &str) -> Result<()> {
    // Every other piece is in quotes, which a reader's name needs for its spaces.
    let matches = names.to_ascii_lowercase().split('"').enumerate().any(|(index, piece)| match index % 2 {
        0 => piece.contains('*'),
        _ => piece == "*" || piece.starts_with(READER),
    });
    match matches {
        true => Err(DOWN.error(format!(
            "with synchronous_standby_names = '{names}', the server would count Seamline as a synchronous standby, and \
             confirm commits that no replica has: set it to the names of the real standbys (application_name in \
             pg_stat_replication), and run SELECT pg_reload_conf()"
        ))),
        false => Ok(()),
    }
}
