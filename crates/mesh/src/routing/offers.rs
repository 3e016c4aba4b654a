//! The keys of routes, and the routes that one neighbour offers.

use trackmesh_types::NodeId;
use trackmesh_wire::messages::frame::{Cost, RouteRecord, RouteRole};

pub const MAX_HOP_COUNT: u8 = 120;
pub(crate) const MAX_ROUTES: usize = 1024;

/// The two route tables.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RouteKind {
    /// To a replica or a partition root. Known in the whole network.
    Anchor,
    Advertiser,
}

pub type RouteKey = (RouteKind, NodeId);

pub fn get_route_key(record: &RouteRecord) -> RouteKey {
    let is_advertiser = matches!(record.role, RouteRole::Advertiser { .. });
    (if is_advertiser { RouteKind::Advertiser } else { RouteKind::Anchor }, record.origin)
}

pub fn is_valid_route(record: &RouteRecord) -> bool {
    record.hop_count < MAX_HOP_COUNT && record.age_ms < u16::MAX
}

#[derive(Clone, Copy)]
pub struct Offer {
    pub(crate) key: RouteKey,
    pub(crate) cost: Cost,
    pub(crate) hop_count: u8,
}

/// The routes in the last hello of one neighbour.
#[derive(Default)]
pub struct Offers {
    /// Ascending by key.
    offers: Vec<Offer>,
}

impl Offers {
    pub fn iter(&self) -> impl Iterator<Item = &Offer> {
        self.offers.iter()
    }

    pub fn clear(&mut self) {
        self.offers.clear();
    }

    pub fn insert(&mut self, record: &RouteRecord) {
        let offer =
            Offer { key: get_route_key(record), cost: record.cost, hop_count: record.hop_count };
        match self.offers.binary_search_by_key(&offer.key, |offer| offer.key) {
            Ok(index) => self.offers[index] = offer,
            Err(index) if self.offers.len() < MAX_ROUTES => self.offers.insert(index, offer),
            Err(_) => {}
        }
    }

    pub fn raise_cost(&mut self, key: RouteKey, min_cost: Cost) {
        if let Ok(index) = self.offers.binary_search_by_key(&key, |offer| offer.key) {
            self.offers[index].cost = self.offers[index].cost.max(min_cost);
        }
    }

    /// Starts to load both ends of the list into the cache. They are all of a usual one.
    pub fn prefetch_offers(&self) {
        let range = self.offers.as_ptr_range();
        branches::prefetch_read_data::<_, 0>(range.start);
        branches::prefetch_read_data::<_, 0>(range.end.wrapping_sub(1));
    }

    pub fn get_cost(&self, key: RouteKey) -> Option<Cost> {
        let index = self.offers.binary_search_by_key(&key, |offer| offer.key).ok()?;
        Some(self.offers[index].cost)
    }
}
