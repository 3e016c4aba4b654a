//! Answers that are assembled from shared parts equal the plain encoding of the cropped picture.

use std::{io::Read, sync::Arc};

use trackmesh_formats::{geojson, json};
use trackmesh_types::{BoundingBox, Changes, GeoPoint, NodeId, Picture, RadarCoverage};
use trackmesh_wire::{
    compute_picture_checksum, encode_picture,
    stream::{StreamFrame, StreamHeader},
};

use crate::support::*;

/// Returns pictures around the antimeridian, with every optional part.
fn generate_varied_pictures() -> Vec<Arc<Picture>> {
    let mut pictures = generate_pictures(5, 3000);
    for picture in pictures.iter_mut().map(Arc::make_mut) {
        for lon_e5 in picture.tracks.iter_mut().map(|track| &mut track.position.lon_e5) {
            *lon_e5 = (*lon_e5 - 700_000).rem_euclid(36_000_000) - 18_000_000;
        }
        picture.radars.push(RadarCoverage::create_unheard(NodeId(900)));
        picture.roster.retired.push(RadarCoverage::create_unheard(NodeId(901)));
    }
    pictures
}

fn list_areas(picture: &Picture) -> Vec<Option<BoundingBox>> {
    let GeoPoint { lat_deg, lon_deg } = picture.tracks[7].position.into();
    let single_point = format!("{lon_deg},{lat_deg},{lon_deg},{lat_deg}");
    let texts = ["178,63.2,179,63.9", "179.5,63,-179.2,63.7", "-178,60,178,70", "0,0,1,1"];
    let areas = texts.into_iter().chain([&*single_point]).map(|text| Some(text.parse().unwrap()));
    areas.chain([None]).collect()
}

fn encode_plainly(
    format: &str,
    area: Option<BoundingBox>,
    [base, picture]: [&Picture; 2],
    changes: Changes,
) -> Vec<u8> {
    let [base, picture] = [base, picture].map(|p| area.map_or(p.clone(), |area| p.crop_to(&area)));
    let mut bytes = Vec::new();
    match format {
        "json" => json::write_picture(&mut bytes, &picture, &changes).unwrap(),
        "geojson" => geojson::write_picture(&mut bytes, &picture, &changes).unwrap(),
        _ => {
            let changes = Changes { cursor: Some(get_cursor(&picture)), ..changes };
            let header = StreamHeader::Picture { base: Some(base.cycle), changes };
            return StreamFrame { header, body: &encode_picture(&picture, Some(&base)) }.encode();
        }
    }
    [&bytes[..], b"\n"].concat()
}

#[test]
fn each_area_and_format_equals_the_encoding_of_the_cropped_picture() {
    let pictures = generate_varied_pictures();
    let node = TestNode::start_root(&pictures);
    let publication = pictures.iter().map(|picture| node.record_picture(picture)).last().unwrap();
    for area in list_areas(&pictures[4]) {
        for format in ["json", "geojson", "binary"] {
            let bbox = area.map_or(String::new(), |area| format!("&bbox={area}"));
            let format_base = |base: &Picture| {
                let cropped = area.map_or(base.clone(), |area| base.crop_to(&area));
                format!("base={}&base_checksum={}", base.cycle, compute_picture_checksum(&cropped))
            };
            for base in &pictures[2..4] {
                // Only a picture that was just published is live.
                node.publish_pictures(&pictures[2..]);
                let (after, pair) = (base.cycle, [&**base, &*pictures[4]]);
                let changes = publication.change_log.collect_changes(after, pair[1]).unwrap();
                let expected = encode_plainly(format, area, pair, changes);
                let base = format_base(base);
                let path = format!("/v1/stream?format={format}&after={after}&{base}{bbox}");
                let mut actual = vec![0; expected.len()];
                node.build_request(&path).send().unwrap().read_exact(&mut actual).unwrap();
                assert!(actual == expected, "{path}");
            }
            let changes = Changes::from_picture(&pictures[1]);
            let expected = encode_plainly(format, area, [&pictures[0], &pictures[1]], changes);
            let path =
                format!("/v1/pictures/101?format={format}&{}{bbox}", format_base(&pictures[0]));
            let actual = node.build_request(&path).send().unwrap().bytes().unwrap();
            assert!(actual == expected, "{path}");
        }
    }
}
