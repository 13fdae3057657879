use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio::runtime::Handle;
use tokio::time::{Instant, advance, sleep};

use super::handshake::shake;
use super::*;

fn link(connection: impl Connection + 'static) -> Link {
    Link::over(Box::new(connection), &Handle::current(), &Default::default())
}

#[tokio::test(start_paused = true)]
async fn a_slow_peer_is_waited_for_and_its_last_words_arrive() {
    let (near, far) = duplex(64);
    let (mut near, far) = (link(near), link(far));
    tokio::spawn(async move {
        sleep(Duration::from_secs(60)).await;
        far.sender.post(&"long".repeat(1000));
    });
    assert_eq!(near.receiver.recv().await, Ok("long".repeat(1000)));
    assert!(near.receiver.recv::<String>().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_silent_peer_is_given_up_but_not_for_a_stall_of_our_own() {
    let (near, _paused) = duplex(1024);
    let mut near = link(near);
    tokio::task::yield_now().await;
    advance(Duration::from_secs(60)).await;

    let woken = Instant::now();
    assert_eq!(near.receiver.recv::<u8>().await.unwrap_err().state, SqlState::UNAVAILABLE);
    assert_eq!(woken.elapsed().as_millis() / 100, 25);
    assert!(near.sender.is_broken());
}

#[tokio::test(start_paused = true)]
async fn no_message_arrives_with_any_of_its_bits_flipped() {
    let (near, mut wire) = duplex(1024);
    link(near).sender.post(&"pay 100");
    let mut sent = Vec::new();
    wire.read_to_end(&mut sent).await.unwrap();
    for flipped in (0..sent.len() * 8).map(Some).chain([None]) {
        let (mut bytes, (far, mut wire)) = (sent.clone(), duplex(1024));
        flipped.into_iter().for_each(|bit| bytes[bit / 8] ^= 1 << (bit % 8));
        wire.write_all(&bytes).await.unwrap();
        let (began, mut far) = (Instant::now(), link(far));
        assert_eq!(far.receiver.recv::<String>().await.ok(), flipped.is_none().then(|| "pay 100".into()));
        assert!(began.elapsed().is_zero(), "it waited for more");
    }
}

#[tokio::test]
async fn only_those_who_know_the_secret_get_in() {
    for (secret, welcome) in [("sesame", true), ("barley", false), ("", false)] {
        let (mut near, mut far) = duplex(64);
        let (dialer, listener) =
            tokio::join!(shake(&mut near, Side::Dialer, secret.as_bytes()), shake(&mut far, Side::Listener, b"sesame"));
        assert_eq!((dialer.is_ok(), listener.is_ok()), (welcome, welcome));
    }
}

#[tokio::test]
async fn a_stranger_gets_nowhere_with_garbage_or_with_an_echo() {
    let (mut near, mut far) = duplex(64);
    near.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(shake(&mut far, Side::Listener, b"").await.unwrap_err().kind(), io::ErrorKind::InvalidData);

    // The listener goes last, so only a dialer can be sent its own proof.
    let (near, mut far) = duplex(64);
    let (mut from, mut to) = tokio::io::split(near);
    tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
    assert_eq!(shake(&mut far, Side::Dialer, b"sesame").await.unwrap_err().kind(), io::ErrorKind::InvalidData);
}
