//! The two places where librdkafka's Rust interface isn't enough.

use std::ffi::{CString, c_int, c_void};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rdkafka::ClientContext;
use rdkafka::bindings::*;
use rdkafka::client::Client;
use rdkafka::error::RDKafkaErrorCode as Code;

/// Ignores the hints of new leaders that brokers add to the answer to a fetch (KIP-951). The binary's `build.rs` has the
/// linker call this in place of the function that applies them.
///
/// That one trusts the broker: a hint without a topic id, as Tansu sends for a deleted topic, makes it follow a null
/// pointer. A hint only saves a round trip, as the error that it comes with also has the client ask for the leaders.
#[unsafe(no_mangle)]
extern "C" fn __wrap_rd_kafka_metadata_update_op(_client: *mut c_void, _hints: *mut c_void) -> c_int {
    const HANDLED: c_int = 1;
    HANDLED
}

/// What tells a topic from an earlier one of the same name, as Kafka's tools print it. Before Kafka 2.8 there is none.
pub fn topic_id(
    client: &Client<impl ClientContext>,
    topic: &str,
    broker: i32,
    patience: Duration,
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
        let answer = rd_kafka_queue_poll(queue, patience.as_millis() as c_int);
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
