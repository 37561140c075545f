//! `completions`.

/// Print a completion script for a shell.
#[derive(clap::Args)]
pub struct Args {
    /// The shell that will load the script.
    shell: clap_complete::Shell,
}

/// Prints the script for `command`.
pub fn run(args: Args, mut command: clap::Command) -> anyhow::Result<()> {
    // `generate` panics on a write error, such as a closed pipe, so it writes to memory.
    let (mut script, name) = (Vec::new(), command.get_name().to_owned());
    clap_complete::generate(args.shell, &mut command, name, &mut script);
    print!("{}", String::from_utf8(script)?);
    Ok(())
}
