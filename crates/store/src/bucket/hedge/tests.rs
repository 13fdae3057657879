use std::fmt;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, PutMultipartOptions, PutOptions,
    PutPayload, PutResult, Result,
};
use seamline_core::{Generation, ObjectName};

use super::*;

const LARGE_BYTES: u64 = 16 << 20;

fn bucket() -> Bucket {
    let objects = Arc::new(InMemory::new());
    Bucket::over_network(objects.clone(), objects)
}

/// A store whose uploads take so many `seconds` for their bytes, and which counts those.
struct Link {
    seconds: Box<dyn Fn(u64) -> f64 + Send + Sync>,
    bytes: AtomicU64,
    objects: InMemory,
}

impl fmt::Display for Link {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a link")
    }
}

impl fmt::Debug for Link {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let bytes = payload.content_length() as u64;
        self.bytes.fetch_add(bytes, Ordering::Relaxed);
        sleep(Duration::from_secs_f64((self.seconds)(bytes))).await;
        self.objects.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an object is put whole")
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("objects are never copied")
    }
}

fn behind(seconds: impl Fn(u64) -> f64 + Send + Sync + 'static) -> (Bucket, Arc<Link>) {
    let link = Arc::new(Link { seconds: Box::new(seconds), bytes: AtomicU64::new(0), objects: InMemory::new() });
    (Bucket::over_network(link.clone(), link.clone()), link)
}

async fn upload(bucket: &Bucket, bytes: u64) {
    let bytes = Bytes::from(vec![0; bytes as usize]);
    crate::retry(|| bucket.put(ObjectName::new(Generation(1), 0, 0), bytes.clone())).await.unwrap();
}

/// The seconds until a request ends whose nth attempt takes `seconds(n)`, whether it succeeds, and how many attempts it makes.
async fn outcome(bucket: &Bucket, bytes: u64, seconds: impl Fn(u64) -> u64) -> (u64, bool, u64) {
    let (began, attempts) = (Instant::now(), AtomicU64::new(0));
    let request = |_| sleep(Duration::from_secs(seconds(attempts.fetch_add(1, Ordering::Relaxed)))).map(Ok);
    let is_ok = bucket.hedged(Direction::Upload, bytes, request).await.is_ok();
    (began.elapsed().as_secs(), is_ok, attempts.into_inner())
}

#[tokio::test(start_paused = true)]
async fn a_straggling_request_is_overtaken_by_a_second() {
    let bucket = bucket().slowed();
    let mut slowest = Duration::ZERO;
    for sequence in 0..300 {
        let began = Instant::now();
        bucket.put(ObjectName::new(Generation(1), 0, sequence), "".into()).await.unwrap();
        slowest = slowest.max(began.elapsed());
    }
    assert!((400..500).contains(&slowest.as_millis()), "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_request_is_never_cut_short_and_the_next_is_not_hedged() {
    // Samples cross the link as slowly as the request does, but a small one is quick.
    let (bucket, _) = behind(|bytes| if bytes > SMALL_BYTES { 200.0 * bytes as f64 / LARGE_BYTES as f64 } else { 0.2 });
    let (took, is_ok, attempts) = outcome(&bucket, LARGE_BYTES, |_| 200).await;
    assert!((took, is_ok) == (200, true) && attempts <= 6, "{took} s, {attempts} attempts");
    assert_eq!(outcome(&bucket, LARGE_BYTES, |_| 200).await, (200, true, 1));
}

#[tokio::test(start_paused = true)]
async fn samples_take_little_of_a_narrow_link() {
    for rate in [32e3, 200e3, 500e3] {
        let (bucket, link) = behind(move |bytes| bytes as f64 / rate);
        upload(&bucket, 8 << 20).await;
        let carried = link.bytes.load(Ordering::Relaxed);
        assert!(carried < 13 << 20, "{carried} bytes at {rate} a second");
    }
}

#[tokio::test(start_paused = true)]
async fn a_hedge_ends_although_it_takes_far_longer_than_samples_let_expect() {
    let (took, is_ok, _) = outcome(&bucket(), LARGE_BYTES, |attempt| if attempt == 0 { 9999 } else { 9 }).await;
    assert!(is_ok && took < 40, "{took} s");
}

/// What began during the fault is lost, or else arrives as that ends.
#[tokio::test(start_paused = true)]
async fn an_upload_ends_soon_after_a_fault_of_any_length_that_has_spared_smaller_ones() {
    for (bytes, spared_bytes) in [(100 << 10, 1400), (1 << 20, 1400), (1 << 20, 100 << 10), (LARGE_BYTES, 1 << 20)] {
        for (fault_s, is_lost) in [3, 15, 40].into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let healed_at = Instant::now() + Duration::from_secs(fault_s);
            let (bucket, _) = behind(move |size| match healed_at.saturating_duration_since(Instant::now()) {
                left if left.is_zero() || size <= spared_bytes => 0.03,
                left if !is_lost && size < bytes => left.as_secs_f64(),
                _ => 9999.0,
            });
            upload(&bucket, bytes).await;
            let late = healed_at.elapsed();
            assert!(late < Duration::from_secs(5), "{late:?} for {bytes} bytes after {fault_s} s, {is_lost}");
        }
    }
}

/// A commit makes such requests in turn, and each begins on a connection that has died.
#[tokio::test(start_paused = true)]
async fn what_was_learnt_of_a_slow_gateway_ends_with_it() {
    for (latency_s, outage_s) in [(2, 7), (2, 0), (9, 0), (9, 15)] {
        let bucket = bucket();
        for _ in 0..20 {
            outcome(&bucket, 0, |_| latency_s).await;
        }
        let back_at = Instant::now() + Duration::from_secs(outage_s);
        for _ in 0..4 {
            outcome(&bucket, 0, |attempt| if attempt == 0 || Instant::now() < back_at { 9999 } else { 0 }).await;
        }
        assert!(back_at.elapsed() < Duration::from_secs(4), "{:?} after {latency_s} s", back_at.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_slow_for_all_gets_few_more_requests_and_a_dead_connection_to_it_is_got_past() {
    let bucket = bucket();
    for _ in 0..20 {
        outcome(&bucket, 0, |_| 9).await;
    }
    let outcomes = futures::future::join_all((0..100).map(|_| outcome(&bucket, 0, |_| 9))).await;
    assert!(outcomes.iter().map(|(.., attempts)| attempts).sum::<u64>() <= 105);
    assert!(matches!(outcome(&bucket, 0, |attempt| if attempt == 0 { 9999 } else { 9 }).await, (11, true, _)));
}

#[tokio::test(start_paused = true)]
async fn a_download_ends_soon_after_large_answers_were_lost_for_long() {
    let (bucket, healed_at) = (bucket(), Instant::now() + Duration::from_secs(40));
    let get = |_| sleep(Duration::from_secs(if Instant::now() < healed_at { 9999 } else { 0 })).map(Ok);
    bucket.hedged(Direction::Download, 2 << 20, get).await.unwrap();
    assert!(healed_at.elapsed() < Duration::from_secs(3), "{:?}", healed_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_failed_probe_hides_an_overdue_upload_only_if_the_path_carries_none() {
    for first_takes in [2, 9] {
        let bucket = bucket();
        let is_reported = async {
            sleep(Duration::from_secs(3)).await;
            bucket.noted(unavailable("it doesn't answer"));
            bucket.overdue_upload().is_some()
        };
        let upload = |seconds| outcome(&bucket, LARGE_BYTES, move |_| seconds);
        assert_eq!(tokio::join!(upload(first_takes), upload(9), is_reported).2, first_takes == 2);
    }
}

/// The last case is what would happen with only one priority.
#[tokio::test(start_paused = true)]
async fn a_commits_upload_is_hedged_as_soon_beside_a_backfills_as_alone() {
    let mut millis = Vec::new();
    for (backfills, priority) in [(0, Priority::Foreground), (4, Priority::Foreground), (4, Priority::Background)] {
        let bucket = Bucket { priority, ..bucket() };
        let background = bucket.in_background();
        let backfills = futures::future::join_all((0..backfills).map(|_| outcome(&background, LARGE_BYTES, |_| 5)));
        let commit = async {
            let began = Instant::now();
            outcome(&bucket, 1 << 20, |attempt| if attempt == 0 { 5 } else { 0 }).await;
            began.elapsed().as_millis()
        };
        millis.push(tokio::join!(backfills, commit).1);
    }
    println!("{millis:?} ms");
    assert!(millis[0] < 350 && millis[1] == millis[0] && millis[2] > 1500, "{millis:?}");
}

#[tokio::test(start_paused = true)]
async fn dead_connections_cost_seconds_and_only_endless_silence_is_an_error() {
    assert_eq!(outcome(&bucket(), 0, |attempt| if attempt < 3 { 9999 } else { 0 }).await, (4, true, 4));
    assert_eq!(outcome(&bucket(), LARGE_BYTES, |attempt| if attempt < 2 { 9999 } else { 0 }).await, (2, true, 3));
    assert!(matches!(outcome(&bucket(), 0, |_| 9999).await, (20, false, _)));
    assert!(matches!(outcome(&bucket(), LARGE_BYTES, |_| 9999).await, (544, false, _)));
}
