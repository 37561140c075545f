//! Compiles the `.proto` file in Rust, so that no `protoc` is needed.

use std::path::Path;
use std::{env, fs};

use prost::Message;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo:rerun-if-changed=proto");
    let descriptors = protox::compile(["lnquorum.proto"], ["proto"])?;
    // For the reflection service.
    let path = Path::new(&env::var("OUT_DIR")?).join("lnquorum_descriptor.bin");
    fs::write(path, descriptors.encode_to_vec())?;
    Ok(tonic_prost_build::compile_fds(descriptors)?)
}
