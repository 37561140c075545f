//! The client against a mock relay, and the relay against a mock host.

use std::fs;

use lnquorum_protocol::Epoch;
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::message::Connection;
use super::*;

fn append_checksum(body: &[u8]) -> Vec<u8> {
    [body, &blake3::hash(body).as_bytes()[..8]].concat()
}

fn build_entry(name: &str, content: &[u8]) -> Entry {
    Entry {
        name: FileName::parse(name).unwrap(),
        size_bytes: content.len() as u64,
        checksum: *content.last_chunk().unwrap(),
        revision: 0,
    }
}

fn encode_frame(message: &impl borsh::BorshSerialize) -> Vec<u8> {
    let body = borsh::to_vec(message).unwrap();
    [&(body.len() as u16).to_be_bytes()[..], &body].concat()
}

async fn bind_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn start_relay() -> (TempDir, String) {
    let (directory, (listener, address)) = (TempDir::new().unwrap(), bind_listener().await);
    let path = directory.path().to_owned();
    tokio::spawn(async move { serve_relay(listener, &path).await });
    (directory, address)
}

async fn synchronize_directory(address: &str, directory: &TempDir) -> Result<(), RelayError> {
    RelayClient::new(address, directory.path(), MAX_SETUP_BYTES)?
        .synchronize_files()
        .await
}

/// Returns the error of a client whose relay sends `responses`, and checks that no file has changed.
async fn run_against_mock(responses: Vec<u8>) -> String {
    let (directory, (listener, address)) = (TempDir::new().unwrap(), bind_listener().await);
    let (path, content) = (
        directory.path().join("node.identity"),
        append_checksum(b"own"),
    );
    fs::write(&path, &content).unwrap();
    let mock = async {
        let stream = listener.accept().await.unwrap().0;
        let mut connection = Connection::exchange_preambles(stream).await.unwrap();
        connection.send_bytes(&responses).await.unwrap();
        connection
    };
    let (result, _connection) = tokio::join!(synchronize_directory(&address, &directory), mock);
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
    assert_eq!(fs::read(path).unwrap(), content);
    result.unwrap_err().to_string()
}

#[tokio::test]
async fn hostile_responses_cause_an_error_and_change_no_file() {
    let content = append_checksum(b"other");
    let entry = build_entry("roster.bin", &content);
    let list_name = |name: &str| encode_frame(&(1u8, vec![(name, [0u64; 3])]));
    let list_size = |size_bytes| {
        encode_frame(&Message::Listing(vec![Entry {
            size_bytes,
            ..entry.clone()
        }]))
    };
    let flood =
        (0..MAX_FILE_COUNT).map(|index| build_entry(&format!("device0.{index}-01.seal"), &content));
    let serve_file = |entry: &Entry, acknowledgement: &[u8], content: &[u8]| {
        let listing = encode_frame(&Message::Listing(vec![entry.clone()]));
        [
            &listing,
            acknowledgement,
            &encode_frame(&Message::File(entry.clone())),
            content,
        ]
        .concat()
    };
    let substitute = build_entry("node.identity", &content);
    let false_revision = Entry {
        revision: 1,
        ..substitute.clone()
    };
    let corrupt_content = [b"OTHER", &content[5..]].concat();
    for (responses, expected) in [
        (
            list_name("../roster.bin"),
            "expected the name of a public file",
        ),
        (
            list_name("device0.1/2.seal"),
            "expected the name of a public file",
        ),
        (list_name("keys.bin"), "expected the name of a public file"),
        (list_size(MAX_SETUP_BYTES), "expected at most"),
        (list_size(u64::MAX), "expected at most"),
        (
            encode_frame(&Message::Listing(flood.collect())),
            "got 513 files",
        ),
        (
            serve_file(&substitute, &[], &content),
            "node.identity differs",
        ),
        (
            serve_file(&false_revision, &[], &content),
            "node.identity is truncated or corrupt",
        ),
        (
            serve_file(&entry, &encode_frame(&Message::Stored), &corrupt_content),
            "roster.bin is truncated or corrupt",
        ),
        (encode_frame(&Message::Stored), "expected Listing"),
        (
            encode_frame(&Message::Refused("\x1b[2J\n".into())),
            r#""\u{1b}[2J\n""#,
        ),
    ] {
        let error = run_against_mock(responses).await;
        assert!(error.contains(expected), "expected {expected}, got {error}");
    }
}

#[tokio::test]
async fn only_regular_files_with_public_names_are_relayed() {
    let (relay, address) = start_relay().await;
    let [sender, receiver] = [(); 2].map(|()| TempDir::new().unwrap());
    // The checksum spans two chunks.
    let content = append_checksum(&vec![7; 2 * message::CHUNK_BYTES - 3]);
    fs::write(sender.path().join("device0.4-012.seal"), &content).unwrap();
    for directory in [&sender, &relay] {
        fs::write(directory.path().join("keys.bin"), &content).unwrap();
        std::os::unix::fs::symlink("keys.bin", directory.path().join("roster.bin")).unwrap();
    }
    synchronize_directory(&address, &sender).await.unwrap();
    synchronize_directory(&address, &receiver).await.unwrap();
    assert_eq!(receiver.path().read_dir().unwrap().count(), 1);
    assert_eq!(
        fs::read(receiver.path().join("device0.4-012.seal")).unwrap(),
        content
    );
}

#[tokio::test]
async fn relay_keeps_the_first_file_and_refuses_invalid_requests() {
    let (relay, address) = start_relay().await;
    let mut connection = Connection::connect(&address).await.unwrap();
    let contents = [append_checksum(b"first"), append_checksum(b"second")];
    for content in &contents {
        let request = Message::File(build_entry("roster.bin", content));
        connection.send_message(&request).await.unwrap();
        connection.send_bytes(content).await.unwrap();
        assert_eq!(connection.receive_message().await.unwrap(), Message::Stored);
    }
    assert_eq!(
        fs::read(relay.path().join("roster.bin")).unwrap(),
        contents[0]
    );

    std::os::unix::fs::symlink("roster.bin", relay.path().join("parent.bin")).unwrap();
    let entry = build_entry("parent.bin", &contents[0]);
    let build_upload = |size_bytes| {
        Message::File(Entry {
            size_bytes,
            ..entry.clone()
        })
    };
    for request in [
        build_upload(MAX_ROTATION_BYTES),
        build_upload(u64::MAX),
        Message::Get(entry.name.clone()),
        Message::Stored,
    ] {
        let mut connection = Connection::connect(&address).await.unwrap();
        connection.send_message(&request).await.unwrap();
        let response = connection.receive_message().await;
        assert!(
            matches!(response, Err(RelayError::Refused(_))),
            "{response:?}"
        );
    }
}

#[tokio::test]
async fn drain_of_a_later_epoch_replaces_an_earlier_one() {
    let (_relay, address) = start_relay().await;
    let hosts = [1, 256].map(|number| {
        let directory = TempDir::new().unwrap();
        lnquorum_setup::rotation::publish_drain(
            directory.path(),
            Epoch {
                number,
                process_id: [0; 32],
            },
        )
        .unwrap();
        directory
    });
    let read_drain = |index: usize| fs::read(hosts[index].path().join("node.drain")).unwrap();
    let expected = read_drain(1);
    for index in [0, 1, 0, 1] {
        synchronize_directory(&address, &hosts[index])
            .await
            .unwrap();
    }
    assert_eq!([read_drain(0), read_drain(1)], [expected.clone(), expected]);
}
