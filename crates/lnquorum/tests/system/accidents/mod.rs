//! Lost disks and damaged files.

mod lost_state;
mod outages;
