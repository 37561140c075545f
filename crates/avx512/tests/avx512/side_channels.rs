//! What the compiled `multiply_generator` reveals of its secrets: instructions, and stack contents.

#![cfg(target_os = "linux")]
#![allow(unsafe_code, reason = "the tests inspect the machine's state")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::arch::asm;
use std::cell::Cell;
use std::hint::black_box;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};

use k256::Scalar;
use k256::elliptic_curve::Field;

use crate::detect_engine;
use crate::reference::derive_point;

/// The bit of `RFLAGS` that raises `SIGTRAP` after each instruction.
const TRAP_FLAG: u64 = 1 << 8;
const ARENA_BYTES: usize = 64 << 10;
const SNAPSHOT_BYTES: usize = 128 << 10;

static TRACE: [AtomicI64; 1 << 20] = [const { AtomicI64::new(0) }; _];
static TRACE_LENGTH: AtomicUsize = AtomicUsize::new(0);

/// Gives each trace the same addresses. The branches of `malloc` and `memcpy` depend on them.
struct TraceAllocator;

#[global_allocator]
static ALLOCATOR: TraceAllocator = TraceAllocator;
static mut ARENA: [u8; ARENA_BYTES] = [0; _];

thread_local! {
    /// The used bytes of [`ARENA`], while this thread is traced.
    static ARENA_OFFSET: Cell<Option<usize>> = const { Cell::new(None) };
}

// SAFETY: one test traces, and drops all allocations of a trace within it.
unsafe impl GlobalAlloc for TraceAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(offset) = ARENA_OFFSET.get() else {
            // SAFETY: the caller's guarantees are the same.
            return unsafe { System.alloc(layout) };
        };
        let free = (&raw mut ARENA).cast::<u8>().wrapping_add(offset);
        let padding = free.align_offset(layout.align());
        let end = offset + padding + layout.size();
        ARENA_OFFSET.set(Some(end));
        match end <= ARENA_BYTES {
            true => free.wrapping_add(padding),
            false => std::ptr::null_mut(),
        }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        if ARENA_OFFSET.get().is_none() {
            // SAFETY: the caller's guarantees are the same.
            unsafe { System.dealloc(pointer, layout) }
        }
    }
}

extern "C" fn record_instruction(_: i32, _: *mut libc::siginfo_t, context: *mut libc::ucontext_t) {
    // SAFETY: the kernel passes a valid context to a handler with `SA_SIGINFO`.
    let address = unsafe { (*context).uc_mcontext.gregs[libc::REG_RIP as usize] };
    TRACE[TRACE_LENGTH.fetch_add(1, Relaxed)].store(address, Relaxed);
}

/// Returns the addresses of all instructions that `run` executes.
#[inline(never)]
fn trace_instructions(run: &dyn Fn()) -> Vec<i64> {
    TRACE_LENGTH.store(0, Relaxed);
    // SAFETY: the handler only updates atomics, and the flag affects only this thread.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = record_instruction as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        assert_eq!(
            libc::sigaction(libc::SIGTRAP, &action, std::ptr::null_mut()),
            0
        );
        ARENA_OFFSET.set(Some(0));
        asm!("pushfq", "or qword ptr [rsp], {}", "popfq", const TRAP_FLAG);
        run();
        asm!("pushfq", "xor qword ptr [rsp], {}", "popfq", const TRAP_FLAG);
        ARENA_OFFSET.set(None);
    }
    let trace = TRACE[..TRACE_LENGTH.load(Relaxed)].iter();
    trace.map(|address| address.load(Relaxed)).collect()
}

/// Copies the unused stack, as `run` leaves it, into `snapshot`.
#[inline(never)]
fn copy_stack_after(run: &dyn Fn(), snapshot: &mut [u8; SNAPSHOT_BYTES]) {
    zeroize::zeroize_stack::<SNAPSHOT_BYTES>();
    run();
    // SAFETY: it reads the stack that `zeroize_stack` has just used, and writes only `snapshot`.
    unsafe {
        asm!(
            "mov rsi, rsp",
            "sub rsi, rcx",
            "rep movsb",
            inout("rdi") snapshot.as_mut_ptr() => _,
            inout("rcx") SNAPSHOT_BYTES => _,
            out("rsi") _,
        );
    }
}

fn get_executable_start() -> i64 {
    unsafe extern "C" {
        static __executable_start: u8;
    }
    &raw const __executable_start as i64
}

fn list_secrets() -> [Scalar; 2] {
    [-Scalar::ONE, Scalar::from(3u32).pow_vartime([999])]
}

#[test]
fn executed_instructions_do_not_depend_on_secrets() {
    let Some(engine) = detect_engine() else {
        return;
    };
    // Nine secrets take one chunk with a lane for each, and one chunk with eight lanes for one.
    let [first, second] = list_secrets().map(|secret| {
        let secrets = [1, 2, 3, 4, 5, 6, 7, 8, 9].map(|exponent| secret.pow_vartime([exponent]));
        let run = || drop(black_box(engine.multiply_generator(&secrets)));
        // The first call builds the table.
        run();
        trace_instructions(&run)
    });
    let difference = (first.iter().zip(&second)).position(|(a, b)| a != b);
    // `addr2line` takes an offset from the start of the executable.
    let branch =
        difference.map(|index| format!("{:#x}", first[index - 1] - get_executable_start()));
    assert_eq!((branch, first.len()), (None, second.len()));
    // The trace does detect the variable-time inversion.
    let [first, last] = list_secrets().map(|tweak| {
        let pairs = [(derive_point(&Scalar::from(5u32)).unwrap(), tweak)];
        let run = || drop(black_box(engine.add_generator_multiples(&pairs)));
        run();
        trace_instructions(&run)
    });
    assert!(first != last);
}

/// Counts the bytes of the stack that differ after `run` on two secrets.
fn count_dependent_bytes(run: impl Fn(&Scalar)) -> usize {
    let ([first, last], mut secret) = (list_secrets(), Box::new(Scalar::ONE));
    let (mut snapshot, mut snapshots) = (Box::new([0; SNAPSHOT_BYTES]), Vec::new());
    for value in [first, first, last] {
        *secret = value;
        copy_stack_after(&|| run(&secret), &mut snapshot);
        snapshots.push(snapshot.to_vec());
    }
    (snapshots[1].iter().zip(&snapshots[2]))
        .filter(|(a, b)| a != b)
        .count()
}

#[test]
fn stack_does_not_keep_values_that_depend_on_secrets() {
    let Some(engine) = detect_engine() else {
        return;
    };
    let point = derive_point(&Scalar::ONE).unwrap();
    for count in [1, 20] {
        let erased_count = count_dependent_bytes(|secret| {
            black_box(engine.multiply_generator(&vec![*secret; count]));
        });
        let kept_count = count_dependent_bytes(|secret| {
            black_box(engine.add_generator_multiples(&vec![(point, *secret); count]));
        });
        // The callers' frames have pointers and counters, and the test's own copy of the secret.
        assert!(
            erased_count <= 64 && kept_count > 2000,
            "{erased_count}, {kept_count}"
        );
    }
}
