//! The group traits of `ark-ec` for `crrl` points. Every operation delegates to `crrl`.

use std::hash::{Hash, Hasher};
use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub, SubAssign};
use std::{borrow::Borrow, fmt};

use ark_ec::{AdditiveGroup, PrimeGroup, ScalarMul};
use ark_ff::{BigInt, BitIteratorBE, PrimeField, UniformRand, Zero};
use ark_secp256k1::Fr;
use ark_serialize::{
    CanonicalDeserialize, CanonicalSerialize, Compress, Read, SerializationError, Valid, Validate,
    Write,
};
use crrl::secp256k1::Point;
use k256::Scalar;
use zeroize::DefaultIsZeroes;

use crate::scalar::encode_scalar;

const COMPRESSED_SIZE: usize = 33;

#[derive(Clone, Copy, Debug)]
pub(super) struct GroupElement(pub Point);

pub(super) fn convert_scalar(scalar: &Scalar) -> Fr {
    let bytes = encode_scalar(scalar);
    let (words, _) = bytes.as_chunks();
    let limbs = std::array::from_fn(|index| u64::from_be_bytes(words[3 - index]));
    Fr::from_bigint(BigInt(limbs)).expect("a Scalar is below the group order")
}

impl ScalarMul for GroupElement {
    // With an affine type, `batch_mul` would normalize each product before its point is added.
    type MulBase = Self;

    const NEGATION_IS_CHEAP: bool = true;

    fn batch_convert_to_mul_base(bases: &[Self]) -> Vec<Self> {
        bases.to_vec()
    }
}

impl PrimeGroup for GroupElement {
    type ScalarField = Fr;

    fn generator() -> Self {
        Self(Point::BASE)
    }

    fn mul_bigint(&self, factor: impl AsRef<[u64]>) -> Self {
        self.mul_bits_be(BitIteratorBE::new(factor))
    }
}

impl AdditiveGroup for GroupElement {
    type Scalar = Fr;

    const ZERO: Self = Self(Point::NEUTRAL);
}

impl Zero for GroupElement {
    fn zero() -> Self {
        Self::ZERO
    }

    fn is_zero(&self) -> bool {
        *self == Self::ZERO
    }
}

impl Neg for GroupElement {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl<T: Borrow<Self>> AddAssign<T> for GroupElement {
    fn add_assign(&mut self, other: T) {
        self.0 += &other.borrow().0;
    }
}

impl<T: Borrow<Self>> SubAssign<T> for GroupElement {
    fn sub_assign(&mut self, other: T) {
        self.0 -= &other.borrow().0;
    }
}

impl<T: Borrow<Fr>> MulAssign<T> for GroupElement {
    fn mul_assign(&mut self, factor: T) {
        *self = self.mul_bigint(factor.borrow().into_bigint());
    }
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $assigning_method:ident, $operand:ty) => {
        impl<T: Borrow<$operand>> $operator<T> for GroupElement {
            type Output = Self;

            fn $method(mut self, operand: T) -> Self {
                self.$assigning_method(operand);
                self
            }
        }
    };
}

implement_operator!(Add, add, add_assign, Self);
implement_operator!(Sub, sub, sub_assign, Self);
implement_operator!(Mul, mul, mul_assign, Fr);

impl<T: Borrow<Self>> Sum<T> for GroupElement {
    fn sum<I: Iterator<Item = T>>(summands: I) -> Self {
        summands.fold(Self::ZERO, Add::add)
    }
}

// `AdditiveGroup` requires the remaining traits; the table uses none of them.

impl Default for GroupElement {
    fn default() -> Self {
        Self::ZERO
    }
}

impl PartialEq for GroupElement {
    fn eq(&self, other: &Self) -> bool {
        self.0.equals(other.0) != 0
    }
}

impl Eq for GroupElement {}

impl DefaultIsZeroes for GroupElement {}

impl UniformRand for GroupElement {
    fn rand<R: ark_std::rand::Rng + ?Sized>(rng: &mut R) -> Self {
        Self::generator() * Fr::rand(rng)
    }
}

impl Hash for GroupElement {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.encode_compressed().hash(state);
    }
}

impl fmt::Display for GroupElement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0.encode_compressed()))
    }
}

impl CanonicalSerialize for GroupElement {
    fn serialize_with_mode<W: Write>(
        &self,
        mut writer: W,
        _: Compress,
    ) -> Result<(), SerializationError> {
        Ok(writer.write_all(&self.0.encode_compressed())?)
    }

    fn serialized_size(&self, _: Compress) -> usize {
        COMPRESSED_SIZE
    }
}

impl Valid for GroupElement {
    fn check(&self) -> Result<(), SerializationError> {
        Ok(())
    }
}

impl CanonicalDeserialize for GroupElement {
    fn deserialize_with_mode<R: Read>(
        mut reader: R,
        _: Compress,
        _: Validate,
    ) -> Result<Self, SerializationError> {
        let mut bytes = [0; COMPRESSED_SIZE];
        reader.read_exact(&mut bytes)?;
        // `crrl` encodes infinity as zero bytes, but decodes it only from a single one.
        let length = if bytes == [0; COMPRESSED_SIZE] {
            1
        } else {
            COMPRESSED_SIZE
        };
        Point::decode(&bytes[..length])
            .map(Self)
            .ok_or(SerializationError::InvalidData)
    }
}
