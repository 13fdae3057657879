//! Producers' batches that are too large to unpack at once.
//!
//! > What librdkafka holds is at most [`MAX_RATIO`] times what it has fetched, however well that compresses.
//!
//! librdkafka unpacks each batch whole, so we look at it first (see [`super::native`]). If it would grow too much, librdkafka
//! is given one record in its place, the *stand-in*, which has the offset of the batch's last message and the packed bytes
//! as its value. Transactions and offsets thus work as ever, and whoever gets a stand-in unpacks it one message at a time.
//! Snappy is left alone, as it can't reach that ratio.

use std::io::{self, BufRead, BufReader, Cursor, ErrorKind, Read};
use std::sync::LazyLock;

use flate2::bufread::{GzDecoder, ZlibDecoder};
use rdkafka::message::{BorrowedMessage, Header, OwnedMessage};
use rdkafka::{Message as _, Timestamp};

use super::message::{Mark, WRITER_HEADERS};
use super::share::max_message_bytes;

const MAX_RATIO: usize = 32;
const MAX_WHOLE_BYTES: usize = 1 << 20;
/// For the formats before Kafka 0.11, which can only be unpacked whole. zstd may keep as much of what it has unpacked, on any worker.
const MAX_WINDOW_BYTES: usize = 16 << 20;

/// The key of every stand-in. No producer can know it.
static STAND_IN_KEY: LazyLock<[u8; 16]> = LazyLock::new(rand::random);

#[derive(Clone, Copy)]
pub enum Codec {
    Gzip,
    Lz4,
    Zstd,
}

impl Codec {
    fn unpack<'a>(self, packed: impl AsRef<[u8]> + 'a, max_window: Option<usize>) -> io::Result<Box<dyn Read + 'a>> {
        let (is_gzip, packed) = (packed.as_ref().starts_with(b"\x1f"), Cursor::new(packed));
        Ok(match self {
            Self::Gzip if is_gzip => Box::new(GzDecoder::new(packed)),
            Self::Gzip => Box::new(ZlibDecoder::new(packed)),
            Self::Lz4 => Box::new(lz4_flex::frame::FrameDecoder::new(packed)),
            Self::Zstd => {
                let mut decoder = zstd::Decoder::with_buffer(packed)?;
                max_window.map_or(Ok(()), |bytes| decoder.window_log_max(bytes.ilog2()))?;
                Box::new(decoder)
            }
        })
    }

    fn fits(self, packed: &[u8], bytes: usize) -> io::Result<bool> {
        Ok(io::copy(&mut self.unpack(packed, None)?.take(bytes as u64 + 1), &mut io::sink())? <= bytes as u64)
    }
}

/// What librdkafka is to take for this batch's records; or none if it may unpack them itself.
pub fn stand_in(codec: Codec, packed: &[u8]) -> io::Result<Option<Vec<u8>>> {
    if codec.fits(packed, MAX_WHOLE_BYTES.min(packed.len() * MAX_RATIO))? {
        return Ok(None);
    }
    let max_window = MAX_WINDOW_BYTES.max(max_message_bytes());
    let last = match last_offset_delta(codec, packed, Some(max_window)) {
        Err(_) if codec.fits(packed, MAX_WINDOW_BYTES)? => return Ok(None),
        // A window takes memory only as far as it is filled.
        Err(_) if codec.fits(packed, max_window)? => last_offset_delta(codec, packed, None)?,
        last => last?,
    };
    let value = [&[codec as u8][..], &last.to_be_bytes(), packed].concat();
    // No attributes, the batch's own timestamp, and at the end no headers.
    let mut record = vec![0, 0];
    put_varint(&mut record, last.into());
    for part in [&STAND_IN_KEY[..], &value] {
        put_varint(&mut record, part.len() as u64);
        record.extend(part);
    }
    record.push(0);
    let mut framed = Vec::new();
    put_varint(&mut framed, record.len() as u64);
    Ok(Some([framed, record].concat()))
}

fn last_offset_delta(codec: Codec, packed: &[u8], max_window: Option<usize>) -> io::Result<u32> {
    let (mut records, mut last) = (Records::new(codec, packed, max_window)?, 0);
    while let Some(head) = records.next()? {
        last = head.offset_delta;
    }
    Ok(last)
}

/// The messages behind a stand-in.
pub struct Packed {
    pub partition: i32,
    records: Records<'static>,
    base_offset: u64,
    base_time: Timestamp,
}

pub enum Unpacked {
    Message(OwnedMessage),
    /// It has been passed over.
    TooLarge {
        offset: u64,
        bytes: u64,
    },
}

impl Packed {
    /// None for an ordinary message.
    pub fn behind(message: &BorrowedMessage) -> Option<Self> {
        let value = message.payload().filter(|_| message.key() == Some(&STAND_IN_KEY[..]))?;
        let (&[codec, ref last @ ..], packed) = value.split_first_chunk::<5>()?;
        let codec = [Codec::Gzip, Codec::Lz4, Codec::Zstd][usize::from(codec)];
        Some(Self {
            partition: message.partition(),
            records: Records::new(codec, Box::<[u8]>::from(packed), None).expect("it has been unpacked before"),
            base_offset: (message.offset() as u64).wrapping_sub(u32::from_be_bytes(*last).into()),
            base_time: message.timestamp(),
        })
    }

    /// The next message whose offset is at least `from`.
    pub fn next(&mut self, from: u64) -> io::Result<Option<Unpacked>> {
        while let Some(Head { time_delta, offset_delta }) = self.records.next()? {
            let (offset, bytes) = (self.base_offset.wrapping_add(offset_delta.into()), self.records.rest.limit());
            if offset < from {
                continue;
            } else if bytes > max_message_bytes() as u64 {
                return Ok(Some(Unpacked::TooLarge { offset, bytes }));
            }
            let mut body = vec![0; bytes as usize];
            self.records.rest.read_exact(&mut body)?;
            let mut body = &body[..];
            let (key, value) = (nullable_bytes(&mut body)?, nullable_bytes(&mut body)?);
            let time = match self.base_time {
                Timestamp::LogAppendTime(time) => time,
                Timestamp::CreateTime(base) => base.wrapping_add(time_delta),
                Timestamp::NotAvailable => time_delta.wrapping_sub(1),
            };
            let ([key, value], time) = ([key, value].map(|part| part.map(Vec::from)), Timestamp::CreateTime(time));
            // The rest of the body is its headers.
            let headers = (0..body.len()).map(|at| Mark::of_header(&body[at..])).max().and_then(Mark::to_headers);
            let headers = sinks_headers(body).fold(headers, |all, it| Some(all.unwrap_or_default().insert(it)));
            let message = OwnedMessage::new(value, key, String::new(), time, self.partition, offset as i64, headers);
            return Ok(Some(Unpacked::Message(message)));
        }
        Ok(None)
    }
}

/// The records of a batch in the format of Kafka 0.11 and later.
struct Records<'a> {
    /// What follows the last head, up to the end of its record.
    rest: io::Take<BufReader<Box<dyn Read + 'a>>>,
}

struct Head {
    time_delta: i64,
    offset_delta: u32,
}

impl<'a> Records<'a> {
    fn new(codec: Codec, packed: impl AsRef<[u8]> + 'a, max_window: Option<usize>) -> io::Result<Self> {
        Ok(Self { rest: BufReader::new(codec.unpack(packed, max_window)?).take(0) })
    }

    fn next(&mut self) -> io::Result<Option<Head>> {
        io::copy(&mut self.rest, &mut io::sink())?;
        if self.rest.limit() > 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        } else if self.rest.get_mut().fill_buf()?.is_empty() {
            return Ok(None);
        }
        let length = varint(self.rest.get_mut())?;
        self.rest.set_limit(length.try_into().map_err(io::Error::other)?);
        let (_attributes, time_delta) = (byte(&mut self.rest)?, varint(&mut self.rest)?);
        Ok(Some(Head { time_delta, offset_delta: varint(&mut self.rest)?.try_into().map_err(io::Error::other)? }))
    }
}

/// Those of a record's `headers` that say which sink wrote it.
fn sinks_headers(headers: &[u8]) -> impl Iterator<Item = Header<'_, &[u8]>> {
    WRITER_HEADERS.into_iter().filter_map(move |name| {
        let mut rest = headers;
        for _ in 0..varint(&mut rest).ok()? {
            let (key, value) = (nullable_bytes(&mut rest).ok()?, nullable_bytes(&mut rest).ok()?);
            if key == Some(name.to_bytes()) {
                return Some(Header { key: name.to_str().ok()?, value });
            }
        }
        None
    })
}

fn nullable_bytes<'a>(body: &mut &'a [u8]) -> io::Result<Option<&'a [u8]>> {
    let Ok(length) = usize::try_from(varint(body)?) else { return Ok(None) };
    body.split_off(..length).map(Some).ok_or(ErrorKind::UnexpectedEof.into())
}

fn byte(from: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    from.read_exact(&mut byte).map(|()| byte[0])
}

/// Seven bits to a byte, the lowest first; and the lowest of all is the sign.
fn varint(from: &mut impl Read) -> io::Result<i64> {
    let mut bits = 0;
    for shift in (0..64).step_by(7) {
        let byte = byte(from)?;
        bits |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok((bits >> 1) as i64 ^ -((bits & 1) as i64));
        }
    }
    Err(ErrorKind::InvalidData.into())
}

fn put_varint(to: &mut Vec<u8>, number: u64) {
    let mut bits = number << 1;
    while bits >= 0x80 {
        to.push(bits as u8 | 0x80);
        bits >>= 7;
    }
    to.push(bits as u8);
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_batch_with_zstds_widest_window_is_read_if_it_fits_the_memory() {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(27).unwrap();
        for offset_delta in 0..20 {
            let mut record = Vec::new();
            put_varint(&mut record, 3 + (1 << 20));
            record.extend([0, 0, offset_delta << 1]);
            encoder.write_all(&[record, vec![0; 1 << 20]].concat()).unwrap();
        }
        assert!(max_message_bytes() > 21 << 20);
        assert!(stand_in(Codec::Zstd, &encoder.finish().unwrap()).unwrap().is_some());
    }
}
