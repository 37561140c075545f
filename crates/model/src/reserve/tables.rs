//! The allowance tables of the former and the current slot.

/// Bit `leg` is set for each member.
pub type LegSet = u8;

pub(super) const LEG_COUNT: u8 = 5;
pub(super) const INCOMING_LEGS: LegSet = 0b01001;
/// The legs of each HTLC.
pub(super) const HTLC_LEGS: [LegSet; 2] = [0b00111, 0b11000];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Stage {
    #[default]
    New,
    TakenOver,
    Confirmed,
}

/// An incoming leg stands for its HTLC's allowance, and an outgoing one for a share assignment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Tables {
    /// The legs that have a share in the former table, or in that of format 4.
    pub former: LegSet,
    pub entries: LegSet,
    pub confirmed: LegSet,
    pub stage: Stage,
}

impl Tables {
    /// Returns the legs for which a watchtower that reads these tables pays.
    pub fn list_shares(&self) -> LegSet {
        match self.stage {
            Stage::New => self.former,
            Stage::TakenOver => self.former & self.entries,
            Stage::Confirmed => self.confirmed,
        }
    }

    /// Returns the result of `ConfirmAllowances`.
    pub fn confirm_entries(self) -> Self {
        Self {
            former: 0,
            confirmed: self.entries,
            stage: Stage::Confirmed,
            ..self
        }
    }
}

/// Returns the total of the allowances among `entries`. Each has two shares.
pub(super) fn compute_total(entries: LegSet) -> i8 {
    2 * count_legs(entries & INCOMING_LEGS)
}

pub(super) fn count_legs(legs: LegSet) -> i8 {
    legs.count_ones() as i8
}

/// Tells whether each HTLC has at most one assignment in `entries`, and none without an allowance.
pub(super) fn is_well_formed(entries: LegSet) -> bool {
    HTLC_LEGS.iter().all(|legs| {
        count_legs(entries & legs & !INCOMING_LEGS) <= count_legs(entries & legs & INCOMING_LEGS)
    })
}
