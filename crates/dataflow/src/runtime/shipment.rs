//! How a backfill's output gets from the worker that made it to the workers that own its keys.
//!
//! A *shipment* is the output of the steps of one view that one worker has finished since its last, with the positions that
//! they have reached. The sender stores it, as one layer for each arrangement and receiver. In any later epoch it *delivers*
//! the shipment: it puts pointers to those layers into its first frames, and moves its positions.
//!
//! > **Invariant.** A step's output and its positions enter the same epoch.
//!
//! So both are in a commit or neither is, and a crash loses only work. Changes add in any order, so no two workers need agree
//! on when they deliver. A receiver only notes the pointers, and [fetches and merges](State::receive) at its own pace. So no
//! sender waits for a receiver, and no epoch or commit for a backfill's bytes.
//!
//! Rows that are too few to be worth storing travel in the frames themselves, up to [`Tuning::frame_bytes`] for each pair of
//! workers and epoch, or more once the scan has ended. So do rows whose [sum](super::combine) is that small. A small view, a catch-up, or an
//! aggregate of 200,000 groups then waits for no upload.
//!
//! Until output is shipped it waits in the [`OutputQueues`], which are all the flow control between steps and the bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use seamline_core::{Barrier, Epoch, RelationId, Result, WorkerIndex};
use seamline_store::{ArrangementId, Block, Bulk, Class, DeliveredLayer, Layout, RunWriter, State, Trace};

use super::Dataflow;
use super::background::Background;
use super::combine::{Share, combine, widest};
use super::output_queues::OutputQueues;
use super::view::{Build, Packed, Shipment, View};
use crate::exchange::{Arrived, Delivery, Piece};
use crate::host::budget::EpochBudget;
use crate::host::run_on;
use crate::pointers::Pointers;
use crate::{Host, Tuning};

/// The task that adds up the rows which have come for one arrangement.
type Merging = BoxFuture<'static, Result<(ArrangementId, Vec<Block>)>>;

/// One receiver's rows of one arrangement, which are too many for the frames as they are.
struct Bulky {
    receiver: WorkerIndex,
    id: ArrangementId,
    layout: Arc<Layout>,
    rows: Arrived,
    bytes: u64,
}

/// What an epoch's frames have brought this worker.
pub(super) struct Delivered {
    /// The tasks that add up the rows which came in the frames.
    merges: Vec<Merging>,
    layers: BTreeMap<ArrangementId, Vec<DeliveredLayer>>,
}

impl Background<'_> {
    /// Ships the output that is due, at the start of the epoch of this `barrier`, or with none at any other time.
    pub fn ship(&mut self, barrier: Option<&Barrier>) {
        let queues = OutputQueues::of(self.views, self.host.tuning, self.exchange.workers);
        let due = queues.due(self.views, &self.scheduler.lags, barrier, |view| self.scheduler.is_running(view));
        if due.is_empty() {
            return;
        }
        let unfinished_count = self.views.values().filter(|view| view.build.is_some()).count() as u32;
        let (tuning, lags) = (self.host.tuning, &self.scheduler.lags);
        let (mut tasks, mut together) = (Vec::new(), Vec::new());
        for id in due {
            let view = self.views.get_mut(&id).expect("a view with output");
            let spare_time = match view.overrun() {
                Some(_) => EpochBudget::for_rejoining(self.host),
                None => EpochBudget::for_joining(self.host) / unfinished_count,
            };
            let (reached, pieces) = view.take_output(self.state, lags, spare_time);
            let (shares, pieces) =
                if queues.is_large(id) { worth_storing(view, pieces, &tuning) } else { (Vec::new(), pieces) };
            let shipment = Shipment { made_after: lags.sealed(), reached, pieces, storing: None, stored: Vec::new() };
            view.build.as_mut().expect("it is unfinished").shipments.push_back(shipment);
            // Hundreds of views may catch up at once, and must not make objects of their own. Nor may they wait for a large one.
            match bytes_of(&shares) < min_object_bytes(&tuning) {
                true => together.extend(shares),
                false => tasks.push(shares),
            }
        }
        tasks.extend((!together.is_empty()).then_some(together));
        tasks.into_iter().for_each(|shares| self.start_storing(shares));
    }

    /// Starts the task that stores the `shares` of some views' latest shipments.
    fn start_storing(&mut self, shares: Vec<Bulky>) {
        let mut view_bytes = BTreeMap::<_, u64>::new();
        shares.iter().for_each(|share| *view_bytes.entry(share.id.relation).or_default() += share.bytes);
        // It goes ahead of all steps, whose work counts only once it is stored.
        let host = Host { background: self.host.background.for_class(Class::CatchUps), ..self.host.in_background() };
        let (pool, writer, me) = (host.background.clone(), self.state.run_writer(), self.exchange.me);
        // The frames have room for one shipment beside those that were small as they came.
        let is_alone = self.views.values().flat_map(|view| &view.build).flat_map(|build| &build.shipments).count() == 1;
        let frame_bytes = is_alone.then(|| host.tuning.frame_bytes(self.exchange.workers));
        let task =
            run_on(pool, async move { pack(&host, &writer, me, shares, frame_bytes).await.map(Arc::new) }).shared();
        for (id, bytes) in view_bytes {
            let latest = self.views.get_mut(&id).and_then(|view| view.build.as_mut()?.shipments.back_mut());
            latest.expect("just shipped").storing = Some((bytes, task.clone()));
        }
    }
}

impl Dataflow {
    /// Delivers the shipments that are ready, as far as the frames have room, at the start of an epoch. Returns what to send each
    /// worker. Each view's go in order, as their positions follow from each other; and the oldest always goes.
    pub(super) fn deliver(&mut self, barrier: &Barrier) -> Result<Vec<Vec<Delivery>>> {
        self.take_finished()?;
        // A view that joins may yet be stopped in this epoch, and must then be as it was. Its last step makes up for them.
        let joining = self.views.values_mut().flat_map(|view| &mut view.build).filter(|build| build.is_joining);
        joining.for_each(Build::abandon_steps);
        self.background().ship(Some(barrier));

        let (workers, tuning) = (self.exchange.workers, self.host.tuning);
        let (mut outgoing, mut sent_bytes) = (Vec::from_iter((0..workers).map(|_| Vec::new())), vec![0; workers]);
        let next = |id: RelationId, view: &View| {
            let shipment = view.build.as_ref()?.shipments.front().filter(|it| !it.is_storing())?;
            Some((shipment.made_after, shipment.bytes(), id))
        };
        let mut ready = BTreeSet::from_iter(self.views.iter().filter_map(|(&id, view)| next(id, view)));
        let mut pointers = BTreeMap::<_, Pointers>::new();
        self.has_delivered_layers = false;
        while let Some((.., id)) = ready.pop_first() {
            let view = self.views.get_mut(&id).expect("a view with a shipment");
            let build = view.build.as_mut().expect("it is unfinished");
            let added = Piece::bytes_by_owner(&build.shipments[0].pieces);
            let limit =
                if build.shipments[0].reached.has_scanned { Tuning::frame_bytes } else { Tuning::catch_up_frame_bytes };
            let max_bytes = limit(&tuning, workers);
            // The next stage scans what has come by the end of this epoch, and would have to catch up on the rest.
            let may_wait = build.next_stage.is_none() || !build.shipments[0].reached.has_scanned;
            if may_wait && added.iter().any(|(&to, bytes)| sent_bytes[to] > 0 && sent_bytes[to] + bytes > max_bytes) {
                continue;
            }
            added.into_iter().for_each(|(to, bytes)| sent_bytes[to] += bytes);
            let Shipment { reached, pieces, stored, .. } = build.shipments.pop_front().expect("just seen");
            pieces.into_iter().for_each(|piece| outgoing[piece.owner].push(Delivery::Rows(piece)));
            for (receiver, id, layer) in stored {
                pointers.entry(receiver).or_default().0.push((id, self.state.deliver(layer, reached.has_scanned)));
                self.has_delivered_layers = true;
            }
            build.emit(reached);
            ready.extend(next(id, view));
        }
        pointers.into_iter().for_each(|(receiver, it)| outgoing[receiver].push(Delivery::Stored(it)));
        Ok(outgoing)
    }

    /// Takes all workers' deliveries. The rows among them are added up beside the epoch's flows.
    pub(super) fn accept(&self, deliveries: Vec<Delivery>) -> Delivered {
        let (mut arrived, mut layers) = (BTreeMap::<_, Arrived>::new(), BTreeMap::<_, Vec<_>>::new());
        for delivery in deliveries {
            match delivery {
                Delivery::Rows(piece) => arrived.entry(piece.id).or_default().add(piece),
                Delivery::Stored(it) => {
                    it.0.into_iter().for_each(|(id, layer)| layers.entry(id).or_default().push(layer))
                }
            }
        }
        let merge = |(id, rows): (ArrangementId, Arrived)| {
            let (layout, max_bytes) = (layout_of(&self.views[&id.relation], id), self.host.tuning.batch_bytes);
            run_on(&self.host.foreground, async move { Ok((id, rows.into_blocks(&layout, max_bytes))) })
        };
        Delivered { merges: arrived.into_iter().map(merge).collect(), layers }
    }
}

impl Delivered {
    /// Adds it to the arrangements, at the end of its `epoch`.
    pub async fn append(self, state: &mut State, epoch: Epoch, workers: usize) -> Result<()> {
        for (id, blocks) in try_join_all(self.merges).await? {
            blocks.into_iter().for_each(|block| state.append(id, epoch, block));
        }
        self.layers.into_iter().for_each(|(id, layers)| state.receive(id, epoch, layers, workers));
        Ok(())
    }
}

fn layout_of(view: &View, id: ArrangementId) -> Arc<Layout> {
    view.graph.layouts[id.index as usize].clone()
}

fn bytes_of(shares: &[Bulky]) -> u64 {
    shares.iter().map(|share| share.bytes).sum()
}

/// The bytes that are worth a writer, and so an object, of their own.
fn min_object_bytes(tuning: &Tuning) -> u64 {
    (tuning.sizes.object_bytes as u64 / 4).max(1)
}

/// Parts a view's `pieces` into the shares that are worth a layer, by receiver, and the rest.
fn worth_storing(view: &View, pieces: Vec<Piece>, tuning: &Tuning) -> (Vec<Bulky>, Vec<Piece>) {
    let (mut grouped, mut shares, mut rest) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
    pieces.into_iter().for_each(|piece| grouped.entry((piece.owner, piece.id)).or_default().push(piece));
    for ((receiver, id), pieces) in grouped {
        let (bytes, mut rows) = (pieces.iter().map(Piece::bytes).sum(), Arrived::default());
        if bytes < tuning.min_layer_bytes() {
            rest.extend(pieces);
            continue;
        }
        pieces.into_iter().for_each(|piece| rows.add(piece));
        shares.push(Bulky { receiver, id, layout: layout_of(view, id), rows, bytes });
    }
    (shares, rest)
}

/// Makes the rows fit for delivery. They stay in memory if their sum has `frame_bytes` at most for each receiver, and else are stored.
async fn pack(
    host: &Host,
    writer: &RunWriter,
    me: WorkerIndex,
    rows: Vec<Bulky>,
    frame_bytes: Option<u64>,
) -> Result<BTreeMap<RelationId, Packed>> {
    let share =
        |Bulky { receiver, id, layout, rows, .. }| Share { receiver, id, blocks: rows.into_blocks(&layout, 0), layout };
    let (mut shares, mut packed) = (Vec::from_iter(rows.into_iter().map(share)), BTreeMap::<_, Packed>::new());
    if let Some(max_bytes) = frame_bytes {
        shares = combine(host, shares, max_bytes).await?;
        if widest(&shares, Share::bytes) <= max_bytes {
            for Share { receiver, id, blocks, .. } in shares {
                packed.entry(id.relation).or_default().blocks.extend(blocks.into_iter().map(|it| (receiver, id, it)));
            }
            tracing::debug!("combined a shipment");
            return Ok(packed);
        }
    }
    for ((receiver, id), layer) in store(host, writer, me, shares).await? {
        packed.entry(id.relation).or_default().layers.extend((!layer.is_blank()).then_some((receiver, id, layer)));
    }
    Ok(packed)
}

/// Stores each share as a layer. Those of other receivers than `me` share objects, which stay out of this worker's caches.
async fn store(
    host: &Host,
    writer: &RunWriter,
    me: WorkerIndex,
    mut shares: Vec<Share>,
) -> Result<Vec<((WorkerIndex, ArrangementId), Trace)>> {
    // A receiver then fetches its part of an object in one request.
    shares.sort_by_key(|share| share.receiver);
    let (all_bytes, began) = (shares.iter().map(Share::bytes).sum::<u64>(), tokio::time::Instant::now());
    let writer_bytes = (all_bytes / host.threads as u64).max(min_object_bytes(&host.tuning));
    let (own, others): (Vec<_>, Vec<_>) = shares.into_iter().partition(|share| share.receiver == me);
    let (mut groups, mut bytes) = (vec![(writer.clone(), own)], writer_bytes);
    for share in others {
        if bytes >= writer_bytes {
            groups.push((writer.clone().for_others(), Vec::new()));
            bytes = 0;
        }
        bytes += share.bytes();
        groups.last_mut().expect("one was added").1.push(share);
    }
    let write = |(writer, shares): (RunWriter, Vec<Share>)| {
        run_on(&host.background, async move {
            let places = Vec::from_iter(shares.iter().map(|share| (share.receiver, share.id)));
            let sums = shares.into_iter().map(|share| {
                let shards = share.shards((share.bytes() + writer_bytes / 2) / writer_bytes);
                Bulk { layout: share.layout, blocks: share.blocks, shards }
            });
            Ok(places.into_iter().zip(writer.write(sums.collect()).await?))
        })
    };
    let layers = try_join_all(Vec::from_iter(groups.into_iter().map(write))).await?.into_iter().flatten().collect();
    tracing::debug!(bytes = all_bytes, took = ?began.elapsed(), "stored a shipment");
    Ok(layers)
}
