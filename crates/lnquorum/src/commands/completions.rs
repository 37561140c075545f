//! `lnquorum completions`.

use clap::CommandFactory;

#[derive(clap::Args)]
pub struct Args {
    /// The shell that will load the script.
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // `generate` panics on a write error, such as a closed pipe, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(
        args.shell,
        &mut crate::Cli::command(),
        "lnquorum",
        &mut script,
    );
    print!("{}", String::from_utf8(script)?);
    Ok(())
}
