#include "app/launch/etcd_access.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <set>

#include "cluster/coordinator/meta/etcd_names.h"
#include "runtime/base/crypto.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

const unsigned char* Unsigned(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// Any 32 bytes are an Ed25519 key, and its signatures need no randomness.
Key DeriveKey(std::string_view secret, std::string_view purpose) {
  const std::string seed = HmacSha256(secret, purpose);
  Key key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, Unsigned(seed), seed.size()),
          EVP_PKEY_free);
  CHECK(key != nullptr);
  return key;
}

// The subject has no common name, which etcd's gateway would take for a user.
Certificate NewCertificate(int serial, std::string_view organization, const Key& key) {
  Certificate certificate(X509_new(), X509_free);
  X509* raw = certificate.get();
  CHECK(X509_set_version(raw, X509_VERSION_3) == 1);
  CHECK(ASN1_INTEGER_set(X509_get_serialNumber(raw), serial) == 1);
  CHECK(ASN1_TIME_set_string_X509(X509_getm_notBefore(raw), "19600101000000Z") == 1);
  CHECK(ASN1_TIME_set_string_X509(X509_getm_notAfter(raw), "99991231235959Z") == 1);
  CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(raw), NID_organizationName, MBSTRING_ASC,
                                   Unsigned(organization), organization.size(), -1, 0) == 1);
  CHECK(X509_set_pubkey(raw, key.get()) == 1);
  return certificate;
}

void Extend(const Certificate& certificate, int kind, const std::string& value) {
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str());
  CHECK(extension != nullptr && X509_add_ext(certificate.get(), extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

void Sign(const Certificate& certificate, const Certificate& issuer, const Key& issuer_key) {
  CHECK(X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.get())) == 1);
  CHECK(X509_sign(certificate.get(), issuer_key.get(), nullptr) > 0);
}

std::string Pem(const std::function<int(BIO*)>& write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), BIO_free);
  CHECK(write(memory.get()) == 1);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &text);
  return {text, size};
}

std::string Pem(const Certificate& certificate) {
  return Pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

std::string Pem(const Key& key) {
  return Pem([&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string AlternativeNames(const std::vector<std::string>& member_bases) {
  std::set<std::string> names;
  for (const std::string& base : member_bases) {
    const std::string host = SplitAddress(base).host;
    ASN1_OCTET_STRING* number = a2i_IPADDRESS(host.c_str());
    names.insert((number != nullptr ? "IP:" : "DNS:") + host);
    ASN1_OCTET_STRING_free(number);
  }
  return fmt::format("{}", fmt::join(names, ","));
}

}  // namespace

EtcdCredentials DeriveEtcdCredentials(std::string_view secret,
                                      const std::vector<std::string>& member_bases) {
  const Key authority_key = DeriveKey(secret, "eshuf-etcd-authority-1");
  const Certificate authority = NewCertificate(1, "eshuf etcd authority", authority_key);
  Extend(authority, NID_basic_constraints, "critical,CA:TRUE");
  Extend(authority, NID_key_usage, "critical,keyCertSign");
  Sign(authority, authority, authority_key);

  const Key key = DeriveKey(secret, "eshuf-etcd-identity-1");
  const Certificate certificate = NewCertificate(2, "eshuf etcd", key);
  Extend(certificate, NID_ext_key_usage, "serverAuth,clientAuth");
  Extend(certificate, NID_subject_alt_name, AlternativeNames(member_bases));
  Sign(certificate, authority, authority_key);
  return {.authority_pem = Pem(authority), .identity = {Pem(certificate), Pem(key)}};
}

std::string EtcdUrl(const std::string& member_base, PortOffset port) {
  return "https://" + AddressAt(member_base, port);
}

std::vector<std::string> EtcdUrls(const std::vector<std::string>& member_bases, PortOffset port) {
  std::vector<std::string> urls;
  urls.reserve(member_bases.size());
  for (const std::string& base : member_bases) urls.push_back(EtcdUrl(base, port));
  return urls;
}

EtcdAccess::EtcdAccess(Host& host, std::string_view secret,
                       const std::vector<std::string>& member_bases)
    : credentials(DeriveEtcdCredentials(secret, member_bases)),
      network(MakeTlsNetwork(
          host.network(), {.ca_pem = credentials.authority_pem, .identity = credentials.identity})),
      http(host, network.get()),
      gateway(host, http, EtcdUrls(member_bases, kEtcdClientPort), HostListOf(member_bases)) {}

}  // namespace eshuf
