// Wine 8 lacks bcryptprimitives.dll, which Windows 10 has, and from which Rust takes random bytes.

#include <windows.h>

#include <ntsecapi.h>

__declspec(dllexport) BOOL WINAPI ProcessPrng(PBYTE data, SIZE_T length) {
  return RtlGenRandom(data, (ULONG)length);
}
