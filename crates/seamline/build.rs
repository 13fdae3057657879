//! Has the linker put functions of ours in the place of some of librdkafka's: see `connectors/src/kafka/native.rs`.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    for function in [
        "kafka_metadata_update_op",
        "slice_narrow_copy_relative",
        "gz_decompress",
        "kafka_lz4_decompress",
        "kafka_zstd_decompress",
        "kafka_op_new_ctrl_msg",
    ] {
        println!("cargo::rustc-link-arg=-Wl,--wrap=rd_{function}");
    }
}
