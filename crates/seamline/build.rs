//! Has the linker put a function of ours in the place of one of librdkafka's: see `connectors/src/kafka/native.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg=-Wl,--wrap=rd_kafka_metadata_update_op");
}
