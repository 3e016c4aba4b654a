// Sends the broadcasts of `csma_workload` through ns-3's ad hoc 802.11a: `replay FILE SCALE`.
//
// SCALE multiplies the distances for the propagation delay only. At 0.01 the reach is 250 m, for
// which the slot of 9 us is made; at 1 it is 25 km. The output is that of `csma_workload`.
//
//   apt-get install libns3-dev libgsl-dev
//   c++ -O2 -std=c++17 replay.cc -o replay -lns3-{core,network,mobility,propagation,wifi}

#include <ns3/core-module.h>
#include <ns3/mobility-module.h>
#include <ns3/network-module.h>
#include <ns3/propagation-module.h>
#include <ns3/wifi-module.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <map>

using namespace ns3;

namespace {

constexpr std::array<double, 3> kDistancesKm{9, 15, 20};
constexpr double kReachM = 25000;
// The model adds 40 bytes to a frame, and 802.11 adds 36.
constexpr uint32_t kExtraBytes = 4;

NodeContainer nodes;
// By packet, its sender and the time at which it was queued.
std::map<uint64_t, std::pair<uint32_t, Time>> frames;
std::array<double, 3> offered_counts{}, delivered_counts{};
Time total_wait;

void CountLink(std::array<double, 3>& counts, uint32_t sender, uint32_t listener) {
  auto mobility = nodes.Get(sender)->GetObject<MobilityModel>();
  double distance_km = mobility->GetDistanceFrom(nodes.Get(listener)->GetObject<MobilityModel>()) / 1e3;
  auto bound = std::upper_bound(kDistancesKm.begin(), kDistancesKm.end(), distance_km);
  if (sender != listener && bound != kDistancesKm.end()) counts[bound - kDistancesKm.begin()]++;
}

void SendFrame(uint32_t sender, uint32_t byte_count) {
  auto packet = Create<Packet>(byte_count + kExtraBytes);
  frames[packet->GetUid()] = {sender, Simulator::Now()};
  for (uint32_t listener = 0; listener < nodes.GetN(); listener++) CountLink(offered_counts, sender, listener);
  auto device = nodes.Get(sender)->GetDevice(0);
  device->Send(packet, device->GetBroadcast(), 0x88b5);
}

bool ReceiveFrame(Ptr<NetDevice> device, Ptr<const Packet> packet, uint16_t, const Address&) {
  CountLink(delivered_counts, frames.at(packet->GetUid()).first, device->GetNode()->GetId());
  return true;
}

void RecordStart(Ptr<const Packet> packet, double) {
  total_wait += Simulator::Now() - frames.at(packet->GetUid()).second;
}

void InstallRadios(double scale) {
  // An exponent of 4 makes the model's capture ratio 10 dB. At the reach, a frame arrives with
  // -82 dBm, the least at which ns-3 detects a preamble. Weaker frames still interfere.
  YansWifiChannelHelper channel;
  channel.SetPropagationDelay("ns3::ConstantSpeedPropagationDelayModel", "Speed", DoubleValue(299792458 / scale));
  channel.AddPropagationLoss("ns3::LogDistancePropagationLossModel", "Exponent", DoubleValue(4), "ReferenceDistance",
                             DoubleValue(1), "ReferenceLoss", DoubleValue(102 - 40 * std::log10(kReachM)));
  YansWifiPhyHelper phy;
  phy.SetChannel(channel.Create());
  phy.Set("TxPowerStart", DoubleValue(20));
  phy.Set("TxPowerEnd", DoubleValue(20));
  WifiHelper wifi;
  wifi.SetStandard(WIFI_STANDARD_80211a);
  wifi.SetRemoteStationManager("ns3::ConstantRateWifiManager", "NonUnicastMode", StringValue("OfdmRate12Mbps"));
  WifiMacHelper mac;
  mac.SetType("ns3::AdhocWifiMac");
  auto devices = wifi.Install(phy, mac, nodes);
  for (auto device = devices.Begin(); device != devices.End(); device++) {
    (*device)->SetReceiveCallback(MakeCallback(ReceiveFrame));
  }
  Config::ConnectWithoutContext("/NodeList/*/DeviceList/*/Phy/PhyTxBegin", MakeCallback(RecordStart));
}

}  // namespace

int main(int argument_count, char** arguments) {
  std::ifstream input(argument_count == 3 ? arguments[1] : "");
  uint32_t node_count;
  if (!(input >> node_count)) {
    std::fputs("usage: replay FILE SCALE\n", stderr);
    return 2;
  }
  nodes.Create(node_count);
  for (uint32_t index = 0; index < node_count; index++) {
    Vector position;
    input >> position.x >> position.y;
    auto mobility = CreateObject<ConstantPositionMobilityModel>();
    mobility->SetPosition(position);
    nodes.Get(index)->AggregateObject(mobility);
  }
  InstallRadios(std::stod(arguments[2]));
  uint64_t time_us;
  uint32_t sender, byte_count;
  while (input >> time_us >> sender >> byte_count) {
    Simulator::ScheduleWithContext(sender, MicroSeconds(time_us), SendFrame, sender, byte_count);
  }
  Simulator::Run();
  for (size_t index = 0; index < kDistancesKm.size(); index++) {
    std::printf("%.3f ", delivered_counts[index] / offered_counts[index]);
  }
  std::printf("%.2f ms\n", total_wait.GetSeconds() * 1e3 / frames.size());
  Simulator::Destroy();
}
