//! The failure domains of executors.

/// Returns the host of a `host:port`.
pub fn parse_address_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// The largest failure domain that two executors do not share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Separation {
    Process,
    Host,
    Zone,
}

impl Separation {
    /// Returns the greatest between any two of `locations`.
    pub fn find_greatest(locations: &[Location<'_>]) -> Self {
        let has_several = |size: &Self| {
            let mut domains = locations.iter().filter_map(|location| location.get_domain(*size));
            domains.next().is_some_and(|first| domains.any(|domain| domain != first))
        };
        [Self::Zone, Self::Host].into_iter().find(has_several).unwrap_or(Self::Process)
    }
}

/// The number of values of [`Location::rank_standby`].
pub const STANDBY_RANK_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Location<'a> {
    pub region: Option<&'a str>,
    pub zone: Option<&'a str>,
    /// The executor's `host:port`.
    pub address: &'a str,
}

impl<'a> Location<'a> {
    /// An executor without a zone may be in any.
    pub fn get_separation(self, other: Self) -> Separation {
        if self.zone.zip(other.zone).is_some_and(|(own, other)| own != other) {
            Separation::Zone
        } else if parse_address_host(self.address) != parse_address_host(other.address) {
            Separation::Host
        } else {
            Separation::Process
        }
    }

    /// Returns the name of the failure domain of that size which contains this executor.
    pub fn get_domain(self, size: Separation) -> Option<&'a str> {
        match size {
            Separation::Process => Some(self.address),
            Separation::Host => Some(parse_address_host(self.address)),
            Separation::Zone => self.zone,
        }
    }

    /// Ranks `standby` for a primary at this location. No executor can be better than rank 0.
    pub fn rank_standby(self, standby: Self) -> usize {
        match self.get_separation(standby) {
            _ if self.region != standby.region => STANDBY_RANK_COUNT - 1,
            Separation::Zone => 0,
            Separation::Host => self.zone.is_some().into(),
            Separation::Process => 2,
        }
    }
}
