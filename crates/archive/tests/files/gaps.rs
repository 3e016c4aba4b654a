//! A gap or a read error fails the queries for its cycles, and only those, while it lasts.

use trackmesh_archive::{Archive, FileSystem};
use trackmesh_replication::{HistoryGap, Storage};

use crate::{
    SHARD_PATH, check_history, generate_pictures, get_cycle, list_paths, read_all_pictures,
    write_disk,
};

const SECOND_SEGMENT: HistoryGap = HistoryGap { after_index: 10, last_index: 20 };

#[test]
fn a_segment_that_vanishes_is_noticed_and_fails_only_its_queries() {
    let pictures = generate_pictures(35, 20);
    let disk = write_disk(&pictures, 10);
    let mut archive = Archive::open(disk.clone()).unwrap();
    assert_eq!(check_history(&mut archive), []);
    let reader = archive.create_reader();
    let timeline = reader.read_timeline(false).unwrap();
    disk.remove_file(&list_paths(&disk, SHARD_PATH)[1]).unwrap();
    assert_eq!(check_history(&mut archive), [SECOND_SEGMENT]);
    for index in 0..=36 {
        let is_missing = (11..20).contains(&index);
        assert_eq!(reader.read_picture(get_cycle(index)).is_err(), is_missing, "index {index}");
    }
    let id = pictures[34].tracks[0].id;
    for (from, to, is_complete) in [(1, 10, true), (5, 25, false), (12, 15, false), (20, 35, true)]
    {
        let (from, to) = (get_cycle(from), get_cycle(to));
        assert_eq!(reader.read_track_history(id, from, to).is_ok(), is_complete);
        assert_eq!(reader.iterate_pictures(from, to).all(|result| result.is_ok()), is_complete);
    }
    let ended_id = pictures[10..19].iter().flat_map(|picture| &picture.ended).next().unwrap().id;
    assert!(reader.read_track_history(ended_id, get_cycle(20), get_cycle(35)).is_err());
    assert!(reader.read_timeline(false).is_err());
    assert_eq!(reader.read_timeline(true).unwrap(), timeline);
}

#[test]
fn a_segment_returns_when_its_read_errors_end() {
    let pictures = generate_pictures(35, 2);
    let disk = write_disk(&pictures, 10);
    let mut archive = Archive::open(disk.clone()).unwrap();
    disk.set_unreadable_prefix(Some(&list_paths(&disk, SHARD_PATH)[1]));
    (0..50).for_each(|_| assert_eq!(check_history(&mut archive), [SECOND_SEGMENT]));
    disk.set_unreadable_prefix(None);
    assert!((0..50).any(|_| check_history(&mut archive).is_empty()));
    assert_eq!(read_all_pictures(&archive.create_reader()), pictures);
}

#[test]
fn an_unreadable_log_is_given_up_only_if_peers_can_replace_it() {
    let disk = write_disk(&generate_pictures(25, 2), 10);
    let open_log = |prefix, has_peers| {
        disk.set_unreadable_prefix(prefix);
        Some(
            Archive::open_replica(disk.clone(), Default::default(), has_peers)
                .ok()?
                .take_log()
                .committed_index,
        )
    };
    assert_eq!([open_log(Some("log"), false), open_log(Some(""), true)], [None; 2]);
    assert_eq!([open_log(None, true), open_log(Some("log"), true)], [Some(25), Some(20)]);
}

#[test]
fn a_tail_that_was_cut_at_a_zeroed_commit_mark_is_reattached() {
    const MARK_LENGTH: usize = 10;
    let pictures = generate_pictures(15, 2);
    let (disk, shorter) = (write_disk(&pictures, 10), write_disk(&pictures, 3));
    let offset = write_disk(&pictures[..4], 10).count_bytes() as usize - MARK_LENGTH;
    let path = &list_paths(&disk, SHARD_PATH)[0];
    let mut bytes = disk.read_file(path).unwrap();
    bytes[offset..offset + MARK_LENGTH].fill(0);
    disk.remove_file(path).unwrap();
    disk.write_file_atomically(&list_paths(&shorter, SHARD_PATH)[0], &bytes[..offset]).unwrap();
    disk.write_file_atomically(&format!("{path}.{offset}.damaged"), &bytes[offset..]).unwrap();
    let mut archive = Archive::open(disk).unwrap();
    assert_eq!(check_history(&mut archive), []);
    assert_eq!(read_all_pictures(&archive.create_reader()), pictures);
}

#[test]
fn an_unreadable_directory_is_a_gap_until_it_can_be_listed() {
    let pictures = generate_pictures(35, 2);
    let disk = write_disk(&pictures, 10);
    disk.set_unreadable_directory(Some(SHARD_PATH));
    let mut archive = Archive::open(disk.clone()).unwrap();
    let reader = archive.create_reader();
    assert!(reader.read_picture(get_cycle(33)).unwrap().is_some());
    assert!(reader.read_picture(get_cycle(13)).is_err());
    assert_eq!(check_history(&mut archive), [HistoryGap { after_index: 0, last_index: 30 }]);
    disk.set_unreadable_directory(None);
    assert!((0..50).any(|_| check_history(&mut archive).is_empty()));
    assert_eq!(read_all_pictures(&reader), pictures);
}

#[test]
fn a_refill_passes_the_expired_entries_that_its_peer_still_holds() {
    let (pictures, limit) = (generate_pictures(55, 2), get_cycle(25));
    for max_bytes in [1, usize::MAX] {
        let mut peer = Archive::open(write_disk(&pictures, 10)).unwrap();
        let disk = write_disk(&pictures, 10);
        list_paths(&disk, SHARD_PATH).iter().for_each(|path| disk.remove_file(path).unwrap());
        let mut archive = Archive::open(disk.clone()).unwrap();
        check_history(&mut archive);
        let is_complete = (0..pictures.len()).any(|_| {
            archive.delete_history_before(limit);
            let gap = archive.maintain_history(limit).gaps.first().copied();
            let chunk = gap.map(|gap| peer.read_history(gap, max_bytes).unwrap());
            chunk.map(|chunk| archive.write_history(&chunk).unwrap()).is_none()
        });
        assert!(is_complete, "the refill repeats a chunk of {max_bytes} bytes");
        assert_eq!(read_all_pictures(&archive.create_reader()), pictures[19..]);
    }
}
