//! `COPY ... FROM STDIN`.
//!
//! No row reaches the table until all the data has come and been found good. Until then the rows are held under a [`Claim`]; or, if
//! they outgrow that, staged as a bulk load.

use pgwire::messages::PgWireFrontendMessage as Frontend;
use pgwire::messages::copy::CopyInResponse;
use seamline_core::SqlState;
use seamline_sql::{Claim, CopyIn};

use super::Connection;
use crate::copy::{Loader, format_of};
use crate::guard::compute;
use crate::postgres::wire::{Failure, violation};
use crate::session::{Interrupt, counted, part_bytes};

impl Connection<'_> {
    pub(super) async fn copy_in(&mut self, copy: CopyIn, interrupt: &Interrupt) -> Result<(), Failure> {
        let (target, format) = (copy.target.clone(), format_of(&copy.style));
        let (mut loader, mut claim) = (Loader::new(copy, self.session.settings().zone()), self.session.take_claim());
        self.wire.send(CopyInResponse::new(
            format as i8,
            target.columns.len() as i16,
            vec![format as i16; target.columns.len()],
        ));
        self.wire.flush().await?;
        // The rest of the claim is for data that is yet to be converted.
        let mut max_bytes = Claim::max_bytes() / 8 * 7;
        let (mut load, mut is_full, mut is_last) = (None, false, false);
        while is_full || !is_last {
            if !is_full {
                is_last = self.receive_data(&mut loader, &mut claim, interrupt).await?;
            }
            let converting = compute(move || Ok(loader.convert(is_last, max_bytes).map(|is_full| (loader, is_full))));
            (loader, is_full) = interrupt.guard(converting).await??;
            if is_full {
                let load = match &mut load {
                    Some(load) => load,
                    none => none.insert(interrupt.guard(self.session.begin_load(&target)).await?),
                };
                let put;
                (put, loader) = compute(move || Ok((loader.take()?, loader))).await?;
                interrupt.guard(self.session.add_to_load(load, put)).await?;
                max_bytes = part_bytes();
            }
        }
        let notices = std::mem::take(&mut loader.findings).conclude(&target, true)?;
        notices.into_iter().for_each(|notice| self.session.notice(notice));
        let put = compute(move || loader.take()).await?;
        let rows = if let Some(mut load) = load {
            interrupt.guard(self.session.add_to_load(&mut load, put)).await?;
            self.session.return_claim(claim);
            self.session.finish_load(load, interrupt).await?
        } else {
            let write = interrupt.guard(self.session.with_serials(put)).await?;
            self.session.write(write, claim, interrupt).await?
        };
        self.complete(counted("COPY", rows));
        Ok(())
    }

    /// Gives the loader data until it is time to convert that. Says whether all has come.
    async fn receive_data(
        &mut self,
        loader: &mut Loader,
        claim: &mut Claim,
        interrupt: &Interrupt,
    ) -> Result<bool, Failure> {
        loop {
            let message = tokio::select! {
                biased;
                message = self.wire.receive() => message?,
                cause = interrupt.raised() => return Err(cause.into()),
            };
            match message {
                Frontend::CopyData(data) => {
                    interrupt.guard(claim.grow_to(loader.bytes() + data.data.len())).await?;
                    if loader.push(&data.data) {
                        return Ok(false);
                    }
                }
                Frontend::CopyDone(_) => return Ok(true),
                Frontend::CopyFail(fail) => {
                    return Err(SqlState::CANCELLED.error(format!("COPY from stdin failed: {}", fail.message)).into());
                }
                // A driver may send these before it knows that its statement was a `COPY`.
                Frontend::Sync(_) => self.session.note_request_goes_on(),
                Frontend::Flush(_) => {}
                _ => return Err(violation("unexpected message during COPY")),
            }
        }
    }
}
