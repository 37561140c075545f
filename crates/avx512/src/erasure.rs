//! Erases the copies of secret values that the compiler leaves on the stack and in vector registers.

use std::arch::asm;

/// Exceeds the stack use of every `compute` below. A test in `side_channels.rs` checks that.
const STACK_BYTES: usize = 24 << 10;

/// Returns the result of `compute`, which must itself erase what it allocates.
#[target_feature(enable = "avx512ifma")]
pub fn run_and_erase<T>(compute: impl FnOnce() -> T) -> T {
    let result = run_in_new_frame(compute);
    clear_vector_registers();
    zeroize::zeroize_stack::<STACK_BYTES>();
    result
}

#[inline(never)]
#[target_feature(enable = "avx512ifma")]
fn run_in_new_frame<T>(compute: impl FnOnce() -> T) -> T {
    compute()
}

#[allow(unsafe_code, reason = "no intrinsic clears registers 16 to 31")]
#[target_feature(enable = "avx512ifma")]
fn clear_vector_registers() {
    // SAFETY: it writes only vector and mask registers, which the System V ABI lists as clobbered.
    unsafe {
        asm!(
            "vzeroall",
            ".irp index, 16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31",
            "vpxord zmm\\index, zmm\\index, zmm\\index",
            ".endr",
            ".irp index, 0,1,2,3,4,5,6,7",
            "kxorw k\\index, k\\index, k\\index",
            ".endr",
            clobber_abi("sysv64"),
            options(nomem, nostack, preserves_flags),
        );
    }
}
