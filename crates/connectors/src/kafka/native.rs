//! Where librdkafka's Rust interface isn't enough. The binary's `build.rs` has the linker call each `__wrap_` function here in
//! place of librdkafka's own, which is then known as `__real_`.

use std::ffi::{CStr, CString, c_int, c_void};
use std::sync::LazyLock;
use std::time::Duration;
use std::{ptr, slice};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rdkafka::bindings::*;
use rdkafka::client::Client;
use rdkafka::error::RDKafkaErrorCode as Code;
use rdkafka::message::BorrowedMessage;
use rdkafka::{ClientContext, Message as _};

use super::message::Mark;
use super::packed::{Codec, stand_in};

/// Ignores the hints of new leaders that brokers add to the answer to a fetch (KIP-951).
///
/// librdkafka trusts the broker: a hint without a topic id, as Tansu sends for a deleted topic, makes it follow a null
/// pointer. A hint only saves a round trip, as the error that it comes with also has the client ask for the leaders.
#[unsafe(no_mangle)]
extern "C" fn __wrap_rd_kafka_metadata_update_op(_client: *mut c_void, _hints: *mut c_void) -> c_int {
    const HANDLED: c_int = 1;
    HANDLED
}

/// The key of the message that stands for a transaction's marker. No producer can know it.
static MARKER_KEY: LazyLock<[u8; 16]> = LazyLock::new(rand::random);

/// librdkafka's `rd_kafka_fetch_pos_t`.
#[repr(C)]
struct FetchPosition {
    offset: i64,
    leader_epoch: i32,
    is_validated: u8,
}

/// Has a transaction's marker delivered as a message, which [`is_marker`] knows.
///
/// librdkafka would pass over it in silence, and its offset would look like one that compaction has emptied.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_op_new_ctrl_msg(
    partition: *mut c_void,
    version: i32,
    buffer: *mut c_void,
    at: FetchPosition,
) -> *mut c_void {
    let (key, mut message) = (&*MARKER_KEY, ptr::null_mut());
    // SAFETY: the wrapped function makes this call with no key. A fetched message never frees its key, and this one is static.
    unsafe {
        rd_kafka_op_new_fetch_msg(&mut message, partition, version, buffer, at, key.len(), key.as_ptr(), 0, ptr::null())
    }
}

/// The epoch of the leader that wrote a message, if its broker keeps those.
pub fn leader_epoch(message: &BorrowedMessage) -> Option<u32> {
    // SAFETY: the message is borrowed, and only read.
    unsafe { rd_kafka_message_leader_epoch(message.ptr()) }.try_into().ok()
}

/// Whether a fetched message is only the marker that ends a transaction.
pub fn is_marker(message: &BorrowedMessage) -> bool {
    message.key() == Some(&MARKER_KEY[..])
}

unsafe extern "C" {
    fn rd_kafka_op_new_fetch_msg(
        message: *mut *mut c_void,
        partition: *mut c_void,
        version: i32,
        buffer: *mut c_void,
        at: FetchPosition,
        key_length: usize,
        key: *const u8,
        value_length: usize,
        value: *const u8,
    ) -> *mut c_void;
    fn __real_rd_slice_narrow_copy_relative(whole: *const c_void, part: *mut c_void, bytes: usize) -> c_int;
    fn __real_rd_gz_decompress(packed: *const u8, length: c_int, out_length: *mut u64) -> *mut c_void;
    fn __real_rd_kafka_lz4_decompress(
        broker: *mut c_void,
        is_standard: c_int,
        offset: i64,
        packed: *const u8,
        length: usize,
        out: *mut *mut c_void,
        out_length: *mut usize,
    ) -> c_int;
    fn __real_rd_kafka_zstd_decompress(
        broker: *mut c_void,
        packed: *const u8,
        length: usize,
        out: *mut *mut c_void,
        out_length: *mut usize,
    ) -> c_int;
}

/// Says that a buffer is too short for a negative length, at which librdkafka would abort the process.
///
/// After a batch has failed its checksum, librdkafka goes on parsing in the middle of it, and so meets any lengths.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_slice_narrow_copy_relative(
    whole: *const c_void,
    part: *mut c_void,
    bytes: usize,
) -> c_int {
    // SAFETY: librdkafka's own arguments.
    if bytes.cast_signed() < 0 { 0 } else { unsafe { __real_rd_slice_narrow_copy_relative(whole, part, bytes) } }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_gz_decompress(packed: *const u8, length: c_int, out_length: *mut u64) -> *mut c_void {
    let mut out = ptr::null_mut();
    // SAFETY: librdkafka's own arguments, for the same purposes. A null pointer tells it of a failure.
    unsafe {
        match stand_in_for(Codec::Gzip, packed, length as usize, &mut out, out_length.cast()) {
            None => __real_rd_gz_decompress(packed, length, out_length),
            Some(_) => out,
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_lz4_decompress(
    broker: *mut c_void,
    is_standard: c_int,
    offset: i64,
    packed: *const u8,
    length: usize,
    out: *mut *mut c_void,
    out_length: *mut usize,
) -> c_int {
    // SAFETY: librdkafka's own arguments, for the same purposes. Only it can read the frames of Kafka before 0.10.
    unsafe {
        let status = if is_standard != 0 { stand_in_for(Codec::Lz4, packed, length, out, out_length) } else { None };
        status.unwrap_or_else(|| {
            __real_rd_kafka_lz4_decompress(broker, is_standard, offset, packed, length, out, out_length)
        })
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_rd_kafka_zstd_decompress(
    broker: *mut c_void,
    packed: *const u8,
    length: usize,
    out: *mut *mut c_void,
    out_length: *mut usize,
) -> c_int {
    // SAFETY: librdkafka's own arguments, for the same purposes.
    unsafe {
        stand_in_for(Codec::Zstd, packed, length, out, out_length)
            .unwrap_or_else(|| __real_rd_kafka_zstd_decompress(broker, packed, length, out, out_length))
    }
}

/// Hands out a batch's [`stand_in`] for librdkafka to free, and returns its code for how that went; or none if it needs none.
///
/// # Safety
/// `packed` must lead to `length` bytes, and the other pointers must be writable.
unsafe fn stand_in_for(
    codec: Codec,
    packed: *const u8,
    length: usize,
    out: *mut *mut c_void,
    out_length: *mut usize,
) -> Option<c_int> {
    // SAFETY: as the caller promises. librdkafka's allocator aborts if it fails.
    unsafe {
        let packed = if length == 0 { &[] } else { slice::from_raw_parts(packed, length) };
        let Ok(record) = stand_in(codec, packed).transpose()? else { return Some(Code::BadCompression as c_int) };
        (*out, *out_length) = (rd_kafka_mem_malloc(ptr::null_mut(), record.len()), record.len());
        ptr::copy_nonoverlapping(record.as_ptr(), (*out).cast(), record.len());
        Some(Code::NoError as c_int)
    }
}

/// What tells a topic from an earlier one of the same name, as Kafka's tools print it. Before Kafka 2.8 there is none.
pub fn topic_id(
    client: &Client<impl ClientContext>,
    topic: &str,
    broker: i32,
    timeout: Duration,
) -> Result<Option<String>, Code> {
    let name = CString::new(topic).map_err(|_| Code::InvalidTopic)?;
    // SAFETY: the request copies the name and the options. The answer belongs to us once it is polled, and is only read before it is
    // destroyed. If it comes too late, it finds its queue disabled.
    unsafe {
        let queue = rd_kafka_queue_new(client.native_ptr());
        let topics = rd_kafka_TopicCollection_of_topic_names(&mut name.as_ptr(), 1);
        let options =
            rd_kafka_AdminOptions_new(client.native_ptr(), rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
        let mut unread = [0; 128];
        rd_kafka_AdminOptions_set_broker(options, broker, unread.as_mut_ptr(), unread.len());
        rd_kafka_DescribeTopics(client.native_ptr(), topics, options, queue);
        rd_kafka_AdminOptions_destroy(options);
        rd_kafka_TopicCollection_destroy(topics);
        let answer = rd_kafka_queue_poll(queue, timeout.as_millis() as c_int);
        rd_kafka_queue_destroy(queue);
        if answer.is_null() {
            return Err(Code::OperationTimedOut);
        }
        let id = id_in(answer);
        rd_kafka_event_destroy(answer);
        id.map(|id| (id != 0).then(|| BASE64_URL_SAFE_NO_PAD.encode(id.to_be_bytes())))
    }
}

/// # Safety
/// It must be the answer to a `DescribeTopics`.
unsafe fn id_in(answer: *mut rd_kafka_event_t) -> Result<u128, Code> {
    // SAFETY: all these pointers lead into the answer, and the list has `count` topics.
    unsafe {
        let code = Code::from(rd_kafka_event_error(answer));
        if code != Code::NoError {
            return Err(code);
        }
        let mut count = 0;
        let topics = rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(answer), &mut count);
        if count == 0 {
            return Err(Code::UnknownTopic);
        }
        let (error, id) = (rd_kafka_TopicDescription_error(*topics), rd_kafka_TopicDescription_topic_id(*topics));
        if !error.is_null() {
            return Err(rd_kafka_error_code(error).into());
        }
        let (high, low) = (rd_kafka_Uuid_most_significant_bits(id), rd_kafka_Uuid_least_significant_bits(id));
        Ok(u128::from(high as u64) << 64 | u128::from(low as u64))
    }
}

/// What a message's headers show. The Rust interface panics if any header's name is not UTF-8.
pub fn mark_of(message: &BorrowedMessage) -> Mark {
    let (mut headers, mut name, mut value, mut size) = (ptr::null_mut(), ptr::null(), ptr::null(), 0);
    // SAFETY: the message owns its headers, and outlives all calls. A name is read only if it was found, and ends with a zero.
    unsafe {
        if Code::from(rd_kafka_message_headers(message.ptr(), &raw mut headers)) != Code::NoError {
            return Mark::None;
        }
        let mark = |index| {
            let code = rd_kafka_header_get_all(headers, index, &raw mut name, &raw mut value, &raw mut size);
            (Code::from(code) == Code::NoError).then(|| Mark::of_header(CStr::from_ptr(name).to_bytes()))
        };
        (0..).map_while(mark).max().unwrap_or_default()
    }
}

/// The value of a message's last header of this name.
pub fn header_of<'a>(message: &'a BorrowedMessage, name: &CStr) -> Option<&'a [u8]> {
    let (mut headers, mut value, mut size) = (ptr::null_mut(), ptr::null(), 0);
    // SAFETY: the message owns its headers, and outlives the result. A value is read only if it was found, and has `size` bytes.
    unsafe {
        let is_found = Code::from(rd_kafka_message_headers(message.ptr(), &raw mut headers)) == Code::NoError
            && Code::from(rd_kafka_header_get_last(headers, name.as_ptr(), &raw mut value, &raw mut size))
                == Code::NoError;
        (is_found && !value.is_null()).then(|| slice::from_raw_parts(value.cast(), size))
    }
}
